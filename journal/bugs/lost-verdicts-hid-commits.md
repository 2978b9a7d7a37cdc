# Transactions read old versions once the lake log had lost its last verdicts

**Showed.** The lake log's last four segments were lost, and its bookmark and witnesses were then deleted, as the error then advised. A copy whose `lake/` is older than its tables is the same.
Scans were right, but a transaction saw none of a table's commits from the first lost verdict on, new ones included. `DELETE ... WHERE id >= 5` was saved, and deleted nothing. Only `verify` complained.

**Cause.** A transaction leaves out what was decided after the end of the lake log as it found that (R7). A verdict that is lost looks like one that has only just been given.

**Fix.** A transaction that leaves a commit out fails with `CorruptError` unless the lake log has a commit verdict on that very request, in the position that the table has noted (`Logs::check_verdict`). The refusal ends once the log is put back or [repaired](../repair.md).
To show those commits instead would not be safe: until then a table's `lake` stays at the lost position, and so cannot tell which new transactions are in the cut.

**Test.** `test_a_lost_verdict_hides_no_commit_from_a_transaction`, in a folder and in a bucket. `test_a_lost_verdict_hides_no_commit_once_the_lake_log_has_grown_again`, `test_a_lost_verdict_that_a_fast_clock_dated_hides_no_commit`, and for a sound lake `test_a_forgotten_verdict_by_a_slow_clock_is_not_taken_for_lost`.

**Cost.** One get for a table in which another transaction has overtaken this one, unless its process has seen that verdict.

**Tried.** Checking only the log's length missed a log that had grown again. Matching the verdict by its time, and only if it was dated before the transaction, missed one that a fast clock had dated.
