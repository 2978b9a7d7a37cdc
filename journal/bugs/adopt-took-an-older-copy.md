# `adopt` takes a table back to an older copy of its Delta source

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** A table had caught up with its source. Adopting an older copy of that source, in another folder, took the newer rows away with no warning. The table's history still had them.

**Cause.** A copy has its original's id, and the table does not record which version it adopted.

**Open.** A refusal needs that version in the format. It was not built.

**Test.** `test_an_older_copy_of_a_delta_table_does_not_take_a_table_backwards` is expected to fail.
