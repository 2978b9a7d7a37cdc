# `status` called a lake well whose tables could not be read

**Found by** an independent test of health reports, run by a model.

**Showed.** It exited with 0 if the oldest of 71 tables was damaged, or if a table's whole log was lost.

**Cause.** It examined 64 tables at most, and took a log that was not found for a racing drop.

**Fix.** It examines every table, and reports one that is not found while the lake still names it. A console keeps each good finding for ten minutes.

**Test.** `test_status_of_damage.py`.

**Cost.** About ten gets for each table, in every `status` and every ten minutes in a console that is watched.
