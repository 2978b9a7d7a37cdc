# A serializable transaction does not count a query that is fetched late

**Showed.** Two serializable transactions both committed, and saw two writes in opposite orders.

**Cause.** A read was noted only when its query ran, which could be after the commit.

**Fix.** In a serializable transaction a query is planned down to its scans at once, which notes what they will read.

**Test.** `test_a_serializable_query_counts_as_read_before_its_rows_are_fetched`.

**Cost.** Such a query is planned twice.
