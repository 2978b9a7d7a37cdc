# A write of a table's own rows undid other writes

**Found by** an independent test of the clients, run by a model.

**Showed.** `t.overwrite(lake.sql("SELECT ... FROM t"))` erased an insert that was confirmed between the query and the write's own read. `t.upsert(result)` brought back a deleted row, in Java too.

**Cause.** A lazy result knows its versions, but reached the write as rows from nowhere.

**Fix.** `Rows` carry their `Origins`. A change by key takes the oldest as `since`, and an overwrite is refused if its range differs between those versions and the one that it goes by. [The design](../rows-that-know-their-version.md) has the options.

**Test.** `api/test_own_rows.py`, and `anUpsertFromItsOwnTableUndoesNoLaterWrite` in Java.

**Cost.** A scan that was kept on purpose, to be written back later, must name its version. An overwrite from a scan can lose to an append.
