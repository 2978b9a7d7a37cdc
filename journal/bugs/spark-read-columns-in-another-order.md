# Spark's write from the same table put values in other columns

**Showed.** While Spark planned `INSERT OVERWRITE t SELECT * FROM t`, `b` was moved before `a`. The rows were saved with the two exchanged. So they were after two names were swapped, and after a column was dropped and added again.

**Cause.** With its cache off, Spark opens the table once for `*` and again for the write, and matches the two by position. A third load checks the names, and not their order.

**Fix.** A client is given the time at which it connects, and sends it back. Its write by position is refused if any definition since then has as many columns as the write's, with another in some place (`crates/iceberg/src/order.rs`).
Spark itself refuses another number of columns. The client's note also has the first version that it was shown, so neither a wrong clock nor a lost note alone hides a move.
A stream's batch, and a `MERGE` that is not sent as an append, are [not refused](refusals-after-a-change-of-columns.md).

**Test.** `test_spark_cannot_write_by_position_once_columns_have_changed_places`, `test_a_move_of_columns_is_not_forgotten`, and `check_order` with Spark.

**Cost.** After such a change, even its own, a session must be replaced before it writes to that table. So must one that first saw an altered table at a version that has since expired, if the server has not checked it before.
A write to an altered table reads the client's note, and the version at which it connected. A server finds each later revision once for each client.

**Tried.** The first fix refused only the write by the first load in a new order, if another load followed. Another thread's load hid that, and a read `VERSION AS OF 'main'` makes no later load.
Nothing ties a statement's loads together, so only the whole connection can be judged.
