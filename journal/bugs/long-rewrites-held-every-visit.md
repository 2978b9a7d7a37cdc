# Eight long rewrites stopped all of a maintainer's upkeep

**Found by** an independent test of the servers, run by a model.

**Showed.** Of 80 tables, eight had rewrites that took an hour. Another 16 were not visited meanwhile, nor was any new table.

**Cause.** A visit kept one of the 64 places while it waited for one of the eight for compactions. Long vacuums could hold them all too.

**Fix.** A visit waits for such a place only while the queue moves (`maintain/gate.rs`). Otherwise it merges small files, does its other chores, and comes back. Vacuums have 32 places of the same kind.

**Test.** `long_rewrites_hold_up_no_other_tables_upkeep`.

**Cost.** A table whose rewrite is put off is visited every 5 s until it has a place.
