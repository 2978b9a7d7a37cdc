# A statement was not redone after a transaction that only read its source

**Found by** an independent test of the core, run by a model.

**Showed.** `DELETE FROM a WHERE id IN (SELECT id FROM s)` left a row that a serializable transaction had just appended, or got a false conflict.

**Cause.** A commit lists every table of its transaction, and all were taken for changed.

**Fix.** A source counts as changed only if it has a commit of that transaction's time.

**Test.** `test_a_statement_is_redone_after_a_transaction_that_only_read_its_source`.

**Cost.** A pass that misses such a transaction reads the head of its source.
