# A transaction went by an update's count, and deleted a later row as an orphan

**Found by** an independent test of transactions, run by a model.

**Showed.** An `UPDATE` of `orders` counted no rows. Another process saved an order and then its line. The transaction deleted the line, and was saved.

**Cause.** A statement's target never counted as shown, so the next table was read fresh.

**Fix.** A count that is fetched notes what its statement searched. If a later commit may touch that, the next table is read as it was before. If it cannot be, the commit is refused if it takes away a row that came after.

Taking every target for shown was weighed and not built. It would refuse plain updates of two busy tables on each new handle, and would read the second table stale for nothing.

**Open.** Counts can still be of two snapshots if a table could not be fitted and no later row of it is taken away. Commits are compared by their bounds, so a stricter check would refuse updates whose counts were true. A count of a serializable table is checked as its other reads are.

**Test.** `test_a_delete_by_a_count_spares_later_rows`. `test_counts_of_tables_that_were_not_opened_are_one_snapshot` is expected to fail.

**Cost.** After a count is fetched, each further table and the commit look at the counted tables. If those rows are busy, a transaction that did not open its next table can be refused once.
