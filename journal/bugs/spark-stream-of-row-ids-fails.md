# A Spark stream that selects `_row_id` fails

**Found by** an independent test of the connectors' fixes, run by a model.

**Showed.** Its first batch fails with an `ArrayIndexOutOfBoundsException`.

**Cause.** Spark plans the metadata column, but the stream reads only the table's own columns.

**Fix.** The query is refused by name as it is analyzed, before it has a checkpoint. A table's changes carry no row ids, so to give them would be a new feature of the core.

**Test.** `StreamsTest.rowIdsAreRefusedBeforeAStreamStarts`.
