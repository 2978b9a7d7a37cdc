# A relay acknowledged commits that nobody could read, after a backup was put back

**Showed.** A lake in a bucket was replaced by its backup, or emptied to begin again, while a relay ran. The next insert was given version 6 of a table that ended at 2, and no reader could reach it.
A process that had read the later versions went on giving them.

**Cause.** A warm process claims the position after the last that it knows, which is free. [The bookmark](D28-lost-segments.md) was heeded only if it was ahead, since puts may land out of order. A folder had [its own guard](D6-empty-mount-point.md).

**Fix.** A process remembers the furthest bookmark that it has seen in the bucket. If it finds an earlier one, another at that position, or none, it looks for the segment that it knew. If that is gone and no floor covers it, reads give `CorruptError`, and no claim is acknowledged.
The segment is put beside the look, so it stays, and the copy must be put back again. A committer that never pauses for 25 ms does not look. So [the procedure](../../docs/operations.md#backups) begins by stopping every process.

**Test.** `test_a_process_notices_that_a_bucket_was_rolled_back`, `a_log_that_was_rolled_back_and_written_as_far_again_takes_no_stale_commit`.

**Cost.** One get, only after a bookmark has gone back.
