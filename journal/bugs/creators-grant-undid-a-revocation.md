# A paused catalog granted a creator what had been revoked

**Found by** an independent test of grants and lent keys, run by a model.

**Showed.** A catalog woke between a create and its creator's grant, and granted `manage` to a user whose rights had all been revoked meanwhile.

**Cause.** The grant was tried again on a fresh head whenever a revocation outran it, with no look at what had been revoked.

**Fix.** Each try checks that the table has kept its name, that the user may still create there, and that the history of grants reaches back to the create and revokes nothing of that user's on that table.

**Test.** `a_creators_grant_undoes_no_revocation_and_minds_no_other`, `test_a_stalled_catalog_does_not_grant_a_creator_what_was_revoked`.

**Cost.** If 1,024 grants change between the two records, the creator is told that it has no grant.
