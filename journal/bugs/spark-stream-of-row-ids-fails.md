# A Spark stream that selects `_row_id` fails

**Found by** an independent test of the connectors' fixes, run by a model.

**Showed.** Its first batch fails with an `ArrayIndexOutOfBoundsException`.

**Cause.** Spark plans the metadata column, but the stream reads only the table's own columns.

**Open.** No fix has been tried.

**Test.** Spark's `KnownIssuesTest.streamsGiveRowIds` is expected to fail.
