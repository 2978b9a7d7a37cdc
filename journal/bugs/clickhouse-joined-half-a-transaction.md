# A join in ClickHouse saw half of a transaction

**Found by** an earlier review, and then shown with chDB by an independent test, run by a model.

**Showed.** A sum over two tables, which every transaction kept constant, came out wrong.

**Cause.** Each of its loads was a read of its own.

**Fix.** ClickHouse takes a prefix for its paths, as DuckDB does, so its connection has an id. A load is refused if it has a transaction which that connection's load of another table lacked in the last ten minutes. To refuse every table that has had a transaction would need no notes, but would refuse queries of one table too.

**Test.** `test_a_join_sees_all_of_a_transaction_or_none` in `test_clickhouse.py`.

**Cost.** Each load edits a note. Two separate queries with such a transaction between them look like one, so the second is refused once.

**Left.** One query's refusal ends the guard for others that share its connection and are under way.
