# Trino could not insert into an altered table, and a move of columns stopped a Spark sink

**Showed.** With no token, every `INSERT` of Trino's was refused once a table had been altered, even in a property.
Spark's first `MERGE` after a move of columns was refused if it only inserted or read its own table, though nothing raced it. That ends a stream that merges each batch.

**Cause.** The fixes for [Trino's](trino-wrote-by-position.md) and [Spark's](spark-read-columns-in-another-order.md) writes by position refused more than they had to. Such a `MERGE` opens its table to write and then to read, like the last two loads of the write that goes wrong.

**Fix.** Trino now needs a token to write, with which only a change during its own planning refuses it.
Spark's write passes if it counts rows as a `MERGE` does, which goes by names.

**Test.** `test_trino_inserts_into_a_table_that_has_been_altered`, and `check_sink` with Spark.

**Cost.** After a move, a sink whose `MERGE` only inserts must be started again in a new session.

**Tried.** An append passed if its client had committed since it last opened the table in the old order, which let a `MERGE` that only inserts pass. But another thread's commit then hid a move, and values were saved in other columns.
That is worse than a refusal, so it was undone.
