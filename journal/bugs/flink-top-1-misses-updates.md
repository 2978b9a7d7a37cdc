# A Flink Top-1 misses updates that leave its sort key as it was

**Found by** a test of [displaced rows](flink-top-n-kept-displaced-rows.md), written by a model.

**Showed.** In streaming mode, `SELECT id, COUNT(*) FROM t GROUP BY id ORDER BY id DESC LIMIT 1` keeps the first count of the highest key.

**Cause.** Where the sort key can only improve, Flink 2.1 plans `FastTop1Function`. That passes over every row whose sort key equals the first row's, even an update of that row.

**Open.** No fix has been tried. The function does not know the input's key, so it cannot tell an update from a tie.

**Test.** `KnownIssuesTest.theFirstRowIsUpdatedThoughItsSortKeyStays`, which is expected to fail.
