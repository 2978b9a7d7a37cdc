# A folder that an earlier release had adopted could not catch up

**Found by** an independent test of the clients, run by a model.

**Showed.** If one of its old files had a pandas index in no column, every `adopt` was refused.

**Cause.** A new check was applied to the files that the table had already.

**Fix.** `adopt/src/misread.rs` refuses only new and changed files for such faults, and warns of the others.

**Test.** `python/tests/golden/test_adopted.py`, on a lake that `7a2b1bb6` wrote.
