# A write from the RDD of a broadcast join undid other writes

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** A frame joined a small table, or read it in a subquery. Its RDD overwrote that table, and later upserts were lost. A checkpoint also brought back the values of a column that was dropped and added again.

**Cause.** An RDD was traced by its parents, which show neither. A copy was compared only by its rows.

**Fix.** `TracedRows` ends the plan of each query that reads a lake, and notes all that is behind its RDD. A copy's columns must still be the table's.

**Test.** Spark's `InputsTest.aCopyIsTracedWhereverItsPlanReadsTheTable` and `aCopyBringsBackNoDroppedColumn`.

**Cost.** Each plan is walked, and shows one more step. No row passes through that step.
