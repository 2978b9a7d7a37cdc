# A late put and a restart make the catalog forget a snapshot

**Found by** an independent black-box check of 800 s, run by a model.

**Showed.** Once in 20,636 commits, PyIceberg refused its own append with "Cannot find starting snapshot", 48 s after its load. Nothing was lost. `7a2b1bb6` does the same.

**Cause.** The catalog keeps a table's history of snapshots in one object, which it overwrites. A late copy of a put brings an older history back, and a catalog that has restarted builds on that. That the run met this is inferred from its faults.

**Fix.** Each history is also stored under a name that follows from the history it was built from. A server that takes up `latest` follows those names to the newest, so it does not matter which put landed last.
The names are random and used once, so a late copy of such a put changes nothing. Earlier releases ignore them.

**Open.** Two histories can still be built from one: by two servers at once, or after a load that failed or was killed while its put was under way. If the one that was not served lands last and the server then restarts, a snapshot is forgotten, and a write that began from it can be run again. An independent test of the fix, run by a model, also showed it with a late put between two servers that take turns, and with a kill between the two puts. At first those puts ran at once, and a kill that left only the link lost a snapshot with no late put.

**Test.** `test_a_served_snapshot_outlasts_a_late_put_and_a_restart`, and `a_new_server_keeps_every_snapshot_whichever_put_lands_late`.

**Cost.** A load that builds snapshots makes one more put, after the other, and its object stays with that day's metadata. One that takes up a stored history makes one more get.
