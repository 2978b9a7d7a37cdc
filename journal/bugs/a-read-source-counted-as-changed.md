# A statement was not redone after a transaction that only read its source

**Found by** an independent test of the core, run by a model.

**Showed.** `DELETE FROM a WHERE id IN (SELECT id FROM s)` left a row that a serializable transaction had just appended, or got a false conflict.

**Cause.** A commit lists every table of its transaction, and all were taken for changed.

**Fix.** A source counts only if, at that transaction's time, it had a later version than the statement read. A first fix asked for a commit of that very transaction. An independent test showed that a delete of orphans then took a line whose new order the transaction had checked.

**Test.** `test_a_statement_is_redone_after_a_transaction_that_only_read_its_source`.

**Cost.** A pass that misses such a transaction reads the head of its source.
