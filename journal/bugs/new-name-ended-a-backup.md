# Subscribing with a new name ended a backup

**Found by** an independent test of backups, run by a model.

**Showed.** With no `done()`, the next round of the backup was refused.

**Cause.** A new name was recorded at once.

**Fix.** In a backup that record waits for the name's first save. A new name with no `after` is refused there, since it would skip commits if it began twice at the latest version.

**Test.** `test_subscribers_at_backups.py`.

**Cost.** Such a name holds nothing back, and is not listed, until its first save.
