# `insertInto` a temporary view dropped its options

**Found by** an independent test of the fixes to Spark's catalog, run by a model.

**Showed.** With `spark_catalog` as the current catalog, a dynamic overwrite of a view emptied its table's other partitions. A repeat with `writer` and `sequence` doubled rows.

**Cause.** Spark builds that statement without the writer's options, so no rule can see them.

**Fix.** A frame's `insertInto` is refused if it names a temporary view of a lake's table.

**Test.** Spark's `UsageTest.aFrameIsNotInsertedIntoAViewWithoutItsOptions`.

**Cost.** Such a write is refused even without options. It must name the table, or use `writeTo` or SQL.
