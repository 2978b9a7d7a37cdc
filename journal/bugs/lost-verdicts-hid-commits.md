# Transactions read old versions once the lake log had lost its last verdicts

**Showed.** The lake log's last four segments were lost, and its bookmark and witnesses were then deleted, as the error advises. A copy whose `lake/` is older than its tables is the same.
Scans were right, but a transaction saw none of a table's commits from the first lost verdict on, new ones included. `DELETE ... WHERE id >= 5` was saved, and deleted nothing. Only `verify` complained.

**Cause.** A transaction leaves out what was decided after the end of the lake log as it found that (R7). A verdict that is lost looks like one that has only just been given.

**Fix.** A transaction that leaves a commit out reads the lake log again, and fails with `CorruptError` unless that reaches the table's newest verdict (`Cut::view_in`). The refusal ends once the log is put back, or has grown as long again.
If the log grew again only after the transaction began, its length proves nothing. So the position must also hold a commit verdict that gives the first commit left out its time (`Cut::check_verdict`). The catalog has that for at least 15 s, and after that the segment does. A transaction that begins later is not refused.
To show those commits instead would not be safe: until then a table's `lake` stays at the lost position, and so cannot tell which new transactions are in the cut.

**Test.** `test_a_lost_verdict_hides_no_commit_from_a_transaction`, in a folder and in a bucket. `test_a_lost_verdict_hides_no_commit_once_the_lake_log_has_grown_again`, `test_a_lost_verdict_hides_no_commit_once_its_successor_is_forgotten`, and for a sound lake `test_a_forgotten_verdict_by_a_slow_clock_is_not_taken_for_lost`.

**Cost.** One more read of the lake log for a transaction that another has overtaken, unless its process has seen that verdict. In a bucket there is none if the commit is dated after the transaction began, or up to 2 s before. So a loss within those 2 s is not noticed.
The segment takes one get, only if the verdict is forgotten and the commit is dated over 2 s before the transaction began. In a sound lake that takes a wrong clock, or a put that was held up.

**Tried.** Checking only the log's length missed a log that had grown again. A lost verdict that is dated as if it were new, and a part that its table had not noted, are left of [D28](D28-lost-segments.md).
