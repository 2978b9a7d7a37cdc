# A late put and a restart make the catalog forget a snapshot

**Found by** an independent black-box check of 800 s, run by a model.

**Showed.** Once in 20,636 commits, PyIceberg refused its own append with "Cannot find starting snapshot", 48 s after its load. Nothing was lost. `7a2b1bb6` does the same.

**Cause.** The catalog keeps a table's history of snapshots in one object, which it overwrites. A late copy of a put brings an older history back, and a catalog that has restarted builds on that. That the run met this is inferred from its faults.

**Open.** A fix needs a history that is never overwritten, which was not built. The write can be run again.

**Test.** `test_a_served_snapshot_outlasts_a_late_put_and_a_restart` is expected to fail.
