# A catalog that lived on took a restored backup for its lake

**Found by** an independent test of grants and lent keys, run by a model.

**Showed.** After a lake was lost and its backup put at its address, a catalog that had been paused served a revoked user until it was restarted.

**Cause.** It read the marker again only if the log named another site, and the backup's log was the very one that it remembered.

**Fix.** It reads the marker after each head.

**Test.** `test_a_backup_that_takes_its_lakes_address_serves_no_user`.

**Cost.** A refusal, and the first request after a quiet time, take one more round trip.
