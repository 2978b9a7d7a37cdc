# A new store node could not join nodes of 0.1.0

**Found by** an independent test of the servers, run by a model.

**Showed.** The first upgraded node stayed at `503 not ready`, and logged no reason.

**Cause.** Records are encoded as arrays, and four had gained a field. Two requests and one log command were new as well, and 0.1.0 takes an entry that it cannot read for damage.

**Fix.** Raft's frames and greetings carry their fields' names, which every release reads, and all earlier forms are read. Commands leave out their new field when it is zero. A node asks for a greeting when it connects, and sends 0.1.0 no new request. A leader logs a put without its body only if every replica is known to read that. `s3-harsh` is refused beside 0.1.0, and a frame that does not parse is logged.

**Test.** `nodes_are_upgraded_one_by_one_under_load`, which was run from the real builds of `41b104c` and `7a2b1bb6` through `LEDGERLINE_PREVIOUS`. `peer/tests.rs` holds both releases' forms.

**Cost.** About 60 bytes on each Raft message, and one round trip when a node connects. Repeated puts carry their bodies while a replica has been silent since before its leader's election.
