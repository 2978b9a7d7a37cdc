# Spark's `DELETE` from a filtered view emptied the whole table

**Found by** an independent test of the connectors, run by a model.

**Showed.** A temporary view had one of a table's three rows. `DELETE FROM` that view took all three.

**Cause.** Spark pushes the view's filter into a scan, and then takes only the scan's table. With no condition of its own, the statement runs as a truncation.

**Fix.** `ViewWrites` refuses a delete, an update or a merge whose target does more than select columns. Spark itself refuses to truncate or overwrite such a view. A truncation now needs the extension, as other writes do.

**Test.** `ViewWritesTest`.

**Cost.** A session that got the jar after it started cannot truncate a table.
