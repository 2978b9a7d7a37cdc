# Spark's `EXPLAIN` of a merge added columns

**Found by** an independent test of the Spark connector, run by a model.

**Showed.** `EXPLAIN MERGE WITH SCHEMA EVOLUTION` changed its table.

**Cause.** Spark alters the table as it analyses such a merge.

**Fix.** That `EXPLAIN` is refused before the merge is analysed. Spark's analyser resolves the target alone, since a match by name missed `IDENTIFIER('t')` and views.

**Test.** `SqlTest.explainingAMergeAddsNoColumn`.

**Cost.** It is refused even if it would add no column.
