# A Flink Top-1 missed updates that left its sort key as it was

**Found by** a test of [displaced rows](flink-top-n-kept-displaced-rows.md), written by a model.

**Showed.** In streaming mode, `SELECT id, COUNT(*) FROM t GROUP BY id ORDER BY id DESC LIMIT 1` kept the first count of the highest key.

**Cause.** Where the sort key can only improve, Flink 2.1 plans `FastTop1Function`. That passes over every row whose sort key equals the first row's, even an update of that row.

**Fix.** The function does not know the input's key, but the operator's description names it. `FirstRowOrder` takes the place of its comparator, and puts a row ahead of the first if they tie and have the same key. A Top-1 of inserts, such as a deduplication, is not changed. Nor are the job's graph and state.

**Test.** `RanksTest.firstRowsAreUpdatedThoughTheirSortKeysStay`.
