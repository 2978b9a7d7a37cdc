# A transaction went by an update's count, and deleted a later row as an orphan

**Found by** an independent test of transactions, run by a model.

**Showed.** An `UPDATE` of `orders` counted no rows. Another process saved an order and then its line. The transaction deleted the line, and was saved.

**Cause.** A statement's target does not count as shown, so the next table is read fresh.

**Fix.** [A count that was fetched is a read](../one-place.md#counts).

**Test.** `test_a_delete_by_a_count_spares_later_rows`.
