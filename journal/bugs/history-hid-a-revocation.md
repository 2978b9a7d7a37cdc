# The history of grants hid a revocation

**Found by** an independent test of grants, run by a model. No release had it.

**Showed.** A grant landed between a revocation's look and its record. It no longer stood, and history's last word on it was "grant".

**Cause.** A revocation that finds no grant [makes and revokes it in one marked record](revocation-missed-a-late-grant.md), and history left out every change with that mark. If the grant stands by then, the record only revokes it.

**Fix.** History leaves out a marked revocation only together with its own marked grant.

**Test.** `test_history_has_the_revocation_of_a_grant_that_landed_just_before_it`.

**Left.** That call still says that there was no such grant, and its line in history has no host.
