# An attack on the fixes of the store, of compaction and of checkpoints

**Changed tests.** `keyspace_tests.rs`, `rejoin.rs`, `disks.rs`, the harness and `test_secrets.py` are as strict as before. They lost no assertion.

| Fix | Attack | Result |
|---|---|---|
| H1 | A damaged disk beside an old one | **Lost a saved write**, where the shard had stopped. [Fixed](../bugs/damaged-disk-beside-an-old-one.md) |
| H15 | Rows of 150 kB to 200 MB, also as the sort's key | **200 MB failed.** [Fixed](../bugs/H15-sorting-long-rows.md) |
| H19 | Only objects of under 512 bytes | **Nothing is freed** once a shard has more of them than the reserve. [Since fixed](../bugs/H19-deletes-on-a-full-disk.md) |
| D25, A39 | Uploads in parts by Iceberg's Java client, boto3 and pyarrow, and a presigned put. Renames, copies, versions, tags, encryption and conditional deletes | The first all work. The rest get 501, and change nothing |
| S1 | Long bodies with no signature or a wrong one, in eleven kinds of request | The node's memory did not grow |
| B4 | 198 processes, each with one transaction on two tables, and slow checkpoints | Opening took 44 to 109 gets of each log, the lake's included |
| D23, D24, D26, D27, S2, S3, H4, `reclaim.rs` | Only read | Nothing new. A log that is damaged along with its note of what was synced passed for a torn one. [All were later attacked](store-by-running.md) |

**Why `cleanup/tests/frozen.rs` takes 160 s and not 24.** By reading: it runs a whole story once for each request of the process that it freezes. Since [D28](../bugs/D28-lost-segments.md), each cold read of a log and each vacuum makes
up to 43 more gets, so there are several times the stories, and each is longer. No wait is involved.
