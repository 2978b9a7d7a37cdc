# Flink wiped unlisted columns when a source row was updated

**Found by** an independent test of the connectors, run by a model.

**Showed.** While `INSERT INTO parcels (id, kg) SELECT id, kg FROM weights` ran, an `UPDATE` of `weights` made every `owner` null. A true delete and an insert within one checkpoint brought the deleted value back.

**Cause.** The source gave an update as deletes and then inserts, and the sink staged every retraction as a delete. A barrier between them committed the deletes. Within one staged change only a key's last row counted.

**Fix.** The source gives a key that stays as an update, and the sink holds a retraction until it knows that no new row follows. Staged changes mean what `apply` means. [The design](../flink-updates.md) has the options.

**Test.** `UpdatesTest.unlistedColumnsOutliveUpdates`, `deletesTakeUnlistedColumnsAway` and `ModelTest`.

**Cost.** A checkpoint waits for the end of a source's commit that takes rows away. The sink holds the retracted keys in memory.
