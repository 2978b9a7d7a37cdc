# A query of Spark or Trino saw half of a transaction

**Found by** an independent test of what the documents admitted, run by a model.

**Showed.** Beside a stream of transactions over two tables, 25 of 30 of Spark's queries counted more rows in one than in the other.

**Cause.** Each table is loaded by a request of its own, and each load gave the latest version.

**Fix.** Where the catalog can tell a query's loads, it holds the later ones back. Otherwise it makes the earlier table unreadable to that session, or refuses the load (`crates/iceberg/src/whole`).

**Test.** `test_a_query_sees_all_of_a_transaction_or_none`, with Spark and with Trino, puts a transaction before each request in turn. `test_threads_that_share_a_session_see_no_half_of_a_transaction` and `test_a_query_with_no_name_is_refused` cover the refusals.

**Cost.** [The design](../whole-transactions-for-engines.md) has the figures, and what is left.
