# A clone overwrote its original's backup

**Found by** an independent test of backups, run by a model.

**How it showed.** A backup was taken over, rewritten and vacuumed. Backing it up to its original's backup replaced the rows there.

**Cause.** A clone has the same tables as its original, and the copier went on from a floor with no proof of descent.

**Fix.** Rounds record [the identity of their lake](../backup-safety.md).

**Test.** `test_a_clone_is_refused` in `python/tests/storage/test_backup_safety.py`.

**Cost.** Two gets a round. A lake that has moved to another address needs a new backup if cleanup has passed the old one.
