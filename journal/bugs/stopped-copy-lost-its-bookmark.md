# A stopped copy that lost its bookmark tore a transaction

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** After a takeover, a snapshot at a past time had a transaction in one table and not in the stopped copy.

**Cause.** Only that bookmark still told readers to look for rounds.

**Fix.** A damaged bookmark counts as flagged. A process that has missed one reads the rounds before it closes a past time. Repair, and the cleanup of a dropped table, always read them.

**Test.** `test_a_copy_stays_stopped_without_its_bookmark`.

**Cost.** One get in each of those cases.
