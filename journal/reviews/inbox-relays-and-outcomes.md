# Review of the inbox, relays' calls, named writers and `resolve`

**Under faults.** Nine writers, up to two relays, a vacuum and a compactor ran as processes, by every route, with a grace of 6 s and timeouts from 0.4 s. They were killed, frozen for up to 14 s and sent Ctrl-C.
A proxy lost replies, landed puts and deletes up to 15 s late or twice, flipped bits in posts and boards, and cut the store off. Two of the six runs had a retention of about 10 s, so that logs were trimmed beside them. One of those was in a folder.
The calls were appends, transactions, counters by `update` and by `since`, named batches and claims, staged rows sent again, upserts of 20,000 keys, creates, renames, pins, and commits of 2,100 files that several writers raced to make.

Of about 10,000 calls, each that was told "saved" was there once, and each that was told "not saved" was not there, whether by its own answer, by `resolve` at once, or by `resolve` at the end.
No version or epoch was given twice, no named writer had a gap, and `verify` passed. The machine was heavily loaded, so the rate was under 20 commits a second, and only four giant commits were saved.

**Held.**
- Requests and boards that lie: [the fuzzer](../fuzzing.md) now has them, and 1,500 more cases found no panic or hang.
- [Late queries](../bugs/A30-late-queries.md): 29 ways to read, each against an append and an upsert, with the level set on the transaction or on the table. Every commit was refused.
- [`since`](../bugs/D8-since-misses-appends.md): 22 ways to bring a key in, each followed by a compaction, a checkpoint or a change of columns, against four kinds of stale write. Every one was refused.
- [Repeats](../bugs/B6-saved-batch-called-conflict.md): twelve kinds of batch after a takeover, a restore or 70 later batches. None was called a conflict or applied twice.
- [Scripts](../bugs/A2-script-errors.md): thirteen that fail. None changed the lake and raised an error that denies it.
- [Sizes](../bugs/D4-unreadable-commits.md): 70,000 columns, a name of 5 MB, a partition value of 20 MB, a range of 200,000 values, 3,000 reads in one transaction. Each was read back.
- [Writes from tables that were read apart](../bugs/D7-write-from-two-moments.md): in 135 random histories, each that was not refused had the effect that DuckDB gives on some true snapshot. One was refused.

**Found and fixed.**
- [`resolve` called a saved rename unsaved](../bugs/saved-rename-called-unsaved.md), after Ctrl-C.
- [Ctrl-C could give an earlier try's id, and denied what `unpin` had done](../bugs/ctrl-c-gave-a-withdrawn-id.md).
- [`resolve` could not tell of a new, idle table's commits](../bugs/resolve-on-an-empty-table.md).
- [A program hung at its end while a library read ahead](../bugs/read-ahead-at-exit.md).

**Left.**
- A repeated batch that can no longer be made, as when its column has been dropped or its `update` now divides by zero, raises `InvalidInputError` before it is sent. It adds nothing, and `writer_state` tells that it was saved.
- Ctrl-C that falls in the Python code just before or after a call gives an exception with no `commit_id`.
