# The specification said that `since` guards a transaction's appends

**Found by** an independent test of transactions, run by a model.

**Showed.** A transaction upserted one key with `since`, and appended another that had been written after that version. It was saved, and that key had two rows.

**Cause.** The text said that `since` holds for all that the transaction writes to the table. An append never looks at keys, as the same page says.

**Fix.** The text now leaves appends out. The code is unchanged.

**Test.** `test_since_does_not_guard_an_append`.
