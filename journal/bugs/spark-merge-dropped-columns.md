# Spark's `MERGE WITH SCHEMA EVOLUTION` dropped new columns

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** The merge succeeded without the source's new columns.

**Cause.** Spark ignores the clause unless the table declares that it can evolve.

**Fix.** The table declares it.

**Test.** Spark's `ColumnsTest.aMergeWithSchemaEvolutionStoresNewColumns`.

**Cost.** Spark alters the table in a commit before the merge. With that clause, a source column that is narrower than the table's is refused.
