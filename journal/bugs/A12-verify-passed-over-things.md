# `verify` passed over dropped tables, a dead writer's transaction, a lost floor, lost segments and imported rows

**Showed.** Each of those could be damaged, and `verify` found nothing. It was silent about an index run that lacked a part.

**Cause.** It looked only at named tables, at commits that their own log had noted, at seven positions past the end, and at the footers of files that are not ours. It never read old floors.

**Fix.** It takes in dropped tables and unnoted commits, reads every floor, lists the log, and decodes every file. It counts the index runs that lack a part, in `index_runs_lost`. Those are no error: they change no answer, and a frozen builder leaves some in a sound lake.

**Test.** `python/tests/test_backups.py`, `crates/cleanup/tests/cleanup/gaps.rs`, `a_damaged_object_is_reported_and_like_a_missing_one_is_rebuilt`.

**Cost.** `verify` now decodes every row, and reads a long imported file twice.
