# A saved transaction's repeat failed once one of its tables was dropped

**Found by** the checks under faults, and shown by an independent test of the core, run by a model.

**Showed.** A named writer's repeat raised `NotFoundError`, which says that it was not saved.

**Cause.** A dropped table refused the write before its writer was looked up.

**Fix.** The search for a repeat asks a dropped table's streams too.

**Test.** `test_a_repeat_gets_its_first_commit_though_one_of_its_tables_was_dropped`.

**Cost.** None. The caller needs a handle from before the drop, since the name is gone.
