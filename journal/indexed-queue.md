# An indexed queue

## The problem

A log's queue was a vector, and every question about it was a walk. That is fine for the few entries that a healthy table has. After a stall it has thousands, and [the walks kept it long](bugs/a-long-queue-made-each-write-dearer.md).

## The options

| Option | What it leaves |
|---|---|
| Move the nearer end of the vector, when a write passes open parts | The walks of `admit`. In the test that found the bug, one of two small runs recovered with this alone |
| That, and skip the walks for an append | It is unsound as it stands, since an append may repeat a queued batch or file |
| Two vectors, of closed and of open entries, with counts beside them | A write that must wait still walks to its obstacle, in every segment. Notes and tickets still walk |
| **An ordered map, and one index of topics** | Only writes that have read something walk |

An entry's key never changes. One that is added at the end gets `(n, MAX)`, and one that passes the open part `(n, MAX)` gets `(n, its own number)`. So nothing moves.
The index is one ordered set of `(topic, key)`. It gives only suspects, and the old rule then judges each. That keeps the rules in one place, and a collision of hashes costs only a comparison.
Only the entries are stored, so the format is unchanged. A change of over 16 files is one topic, or a bulk load would put 100,000 names in the index of every reader.

## The gain, by itself

This is the mean time to admit and replay one append, while a queue is built to that length behind a closed part and ahead of an open one. It is one run of each, in a release build on a busy machine.

| Entries | Before | After |
|--:|--:|--:|
| 1,000 | 157 µs | 29 µs |
| 4,000 | 558 µs | 13 µs |
| 8,000 | 2,239 µs | 8 µs |

The figure falls with the length only because other tests shared the first milliseconds.

On real processes, the test that found the bug offers 1,960 commits a second on twelve cores, with a tenth of them transactions, and four times that from second 12 to 20. These are three alternate runs, with the store in memory, of `fa67e32f` and of `34ecbdd1`. The host withheld 32 to 120 s of processor time in each.

| | Before | After |
|---|---|---|
| Runs that recovered | 0 of 3 | 3 of 3, by second 36 |
| Saved a second, from second 24 to 33 | 1,130 to 3,310 | 3,770 to 4,870 |
| Saved in all, of 152,844 | 103,166, 114,552 and 117,150 | All |

The later commit also has [long reports](bugs/long-reports-were-refused.md), which this load of appends does not make. The bound's own gain was not separated from the index's.

## The bound

Every checkpoint stores the queue, so it still needs one. The first idea was to bound all writes. That deadlocks: two full queues can each wait for a transaction whose other part the other queue keeps out. So parts always get in, and their coordinator's window bounds them.
A low bound would cap a table's rate at the bound over its transactions' wait. 8,192 allows 2,700 a second when they take three seconds.
