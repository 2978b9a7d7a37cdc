# `repair` took a stopped copy for a table that had lost commits

**Found by** an independent test of backups, run by a model.

**Showed.** On a sound backup with the copy of a table that was dropped while damaged, `repair` failed each time. It advised making a write again or undoing a commit, under a name that a new table had taken.

**Cause.** It expected the copy to have every transaction, drop, pin and subscriber that the other logs told of.

**Fix.** A repair keeps stopped copies apart from the tables that it makes agree. They only show which verdicts were saved.

**Test.** `test_repair_leaves_a_stopped_copy_alone`.

**Cost.** No request is added.
