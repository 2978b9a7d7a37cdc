# `changes` told nothing of the values that a restore brought back

**Showed.** After `drop_column("c")` and a restore to the version before, the table had its values in `c` again, and the changes of that restore were empty. A copy that followed them kept nulls for good.
Two smaller faults lay beside it. A deleted row showed a dropped member of a struct, unless its file had been compacted. And a row from a writer that had missed the drop was inserted with a value that no version showed.

**Cause.** Changes went by row ids alone, and those rows keep theirs. Values that a version lacked were hidden only in old rows, and only in whole columns.

**Fix.** Each row is read as its own version showed it, at any depth. A restore that brings back a column gives an update of each row that stays and has a value there.

**Test.** `python/tests/test_restored_columns.py`, and the model in `crates/ledgerline/tests/tables/model/`, which had expected no such updates.

**Cost.** The changes of such a restore may be twice as long as the table, and take one more pass over that column. If only a member comes back, every row that has its column is updated, though the member may be null.
A drop of a column gives rows [only in a range that brings it back](changes-doubled-restored-rows.md).
