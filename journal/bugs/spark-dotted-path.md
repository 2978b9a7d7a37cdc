# Spark's `DROP COLUMN a.b` dropped another column

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** It dropped the column "a.b" in place of the field of `a`.

**Cause.** The path was joined by dots, and the core prefers a column of that name.

**Fix.** Any change whose path the core would part otherwise is refused.

**Test.** Spark's `ColumnsTest.aPathNeverChangesAnotherColumn`.
