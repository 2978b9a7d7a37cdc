# Upserts, the key index, compaction and restore

All on `d57103c`, optimised.

| Attacked | Result |
|---|---|
| Ten processes on one table for 50 s, three times: upserts, deletes by key, `apply`, `since`, transactions, updates, restores, every kind of compaction, a maintainer that was killed again and again, and one that deleted parts of the index and put back old roots | 2,001 scans, counts and `get`s, of new and old versions, agreed with a replay. `verify` passed |
| [H4](../bugs/H4-full-compaction-never-ends.md): full compactions, sorted or not, beside deletes, updates, upserts, a rival and restores | All ended. Beside a stream of restores they give up with `UnavailableError` |
| [H15](../bugs/H15-sorting-long-rows.md): long keys, equal rows, long rows last, 200 columns, keys of 40 MB, lists as keys | **A sort by a long list of small values failed,** and is fixed. The rest held |
| [H14](../bugs/H14-sort-of-many-partitions.md): sorts of 300, 24 and 12 partitions, the last with rows of 150 kB | In order, in 195, 609 and 473 MB |
| [H9](../bugs/H9-32-bit-keys.md): eleven kinds of key that span their type's range, alone, in pairs, widened, and imported with differences as their encoding | Every row was found |
| [D29](../bugs/D29-index-of-another-log.md): another log's index, with the same staged file at other row ids, and after sorts on both sides | Held |
| [B4](../bugs/B4-short-lived-writers.md): 230 processes in turn that each made one transaction, table, SQL insert, upsert, setting, claim or pin, or an append with a timeout of 0.5 s, and ended at once | Every log had checkpoints |

The [second review](upserts-again.md) did this on a store with faults, and with a retention short enough for cleanup to race it.
