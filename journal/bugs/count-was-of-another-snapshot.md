# A transaction went by an update's count, and deleted a later row as an orphan

**Found by** an independent test of transactions, run by a model.

**Showed.** An `UPDATE` of `orders` counted no rows. Another process saved an order and then its line. The transaction deleted the line, and was saved.

**Cause.** A statement's target does not count as shown, so the next table is read fresh.

**Open.** A fix was built: once a count had been fetched and a later commit might have changed it, later tables were read to fit it. An independent test, run by a model, found that this refused plain transactions which update busy tables in turn and look at their counts, 8 times in 8 on new handles, and at every retry beside a hot row. It was undone. A `SELECT count(*)` is safe, and so is serializable isolation.

**Test.** `test_a_delete_by_a_count_spares_later_rows` is expected to fail.
