# The promises under faults, after the fixes

Run by someone who wrote none of the fixes, on 32 cores with a load average of 130 to 280. Builds are optimised unless they are called debug.

## The additions to the black-box check

Each ran at a small size on `9bf93ca` and on `0ea63db`. Every run on `0ea63db` passed (seeds 481253, 902509 and 22215).

| Addition | Bug | On `9bf93ca` |
|---|---|---|
| `no_route` | D5 | 36 stale reads, 16 torn snapshots or transactions, and 391 errors of the wrong kind |
| `redirects` | D15 | 687 errors of the wrong kind, most of them `CorruptError` |
| `--changers` | D8 | 17 stale upserts were saved over appended keys |
| A stalled put | A6 | 5 of 6 past times changed |
| A write from two tables | D7 | 5 of 16 deleted a valid row |
| A failing script | A2 | 41 of 41 said that nothing was saved |
| An erasure beside a compactor | S4 | 6 of 6 left the value in a live file |
| `--careless`, with `lost_answers` and `kill_server` | D3 | Four tables could no longer be read |
| `corrupt_disk_and_kill_all` | H1 | No node served again. A first version of the fault damaged no file and passed; it now fails if it finds none |

On `1e4c003`, the commands of `check-edges` (seed 952986) and `check-gateway` passed. None of this is in the short runs.
Not added: Spark's overwrite (D1), which PyIceberg does not send, and a reader by time that may not write, for whom A6 is open.

## `check-meddling`

Seeds 898179 and 537310, [which had failed](../bugs/T3-auditor-fell-behind.md), passed on `0ea63db`.
