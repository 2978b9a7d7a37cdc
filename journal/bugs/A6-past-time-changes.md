# A read at a past time changed when a stalled commit landed

**Open.** Fixed for every reader that may write, engines included. It remains for one with read-only credentials, and for any while the bucket denies its writes.

**Showed.** A commit was held on its way while a quiet table was read at a later time. Once it landed, that time gave other rows. An engine saw half of a transaction in the same way (A5).

**Cause.** A commit is dated before its put, and a reader took the head as final for any time.

**Fix.** R14: a reader that finds a log open at its time closes it with an empty record, and reads again. The stalled segment loses its position and is dated anew. The lake log is closed too where the answer rests on its names.

**Test.** `testing/scenarios/tests/past.rs`, the model's `past/stalls`, and `closed_times` in the simulation, with the mutant `r14-queue-is-closed`. `test_a_reader_that_may_not_write_reads_a_past_time_the_same` is expected to fail.

**Cost.** The first read of a time after a quiet table's last record makes one commit's requests, for each such table. It is refused while the bucket takes no writes for any reason but denial. A read-only handle spends 2 s on finding that out, and then one refused put for each such read, so that a denial which passes is not remembered.

**Tried.** To a reader that cannot write, a quiet table and one with a commit on its way are the same bytes. Refusing would end all its reads by time of quiet tables. Dating by the store's date of the segment would change with each copy of a lake. What is left is that a committer opens a log with one segment before it dates another, and closes it with a third. That triples a sparse writer's segments, and a killed writer would leave such readers refused. It was not built.
