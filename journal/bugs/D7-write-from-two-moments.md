# A SQL write reads its tables at different moments, and deletes valid rows

**Open.** Only its cost: a transaction that reads two busy tables in separate calls, and then writes from both by SQL, is usually refused with a conflict. One script, or a first statement that reads both, gets through. `test_a_transaction_may_read_busy_tables_apart_and_then_write_from_both` is expected to fail.

**Showed.** `DELETE FROM lines WHERE id NOT IN (SELECT id FROM orders)` deleted a line whose order had been saved before it.

**Cause.** A write ran in a transaction, which read each table when it came to it. That keeps other transactions whole, but not single commits in order.

**Fix.** A lone write of several tables begins from a snapshot, and an overwrite's target is one of them. Within a transaction, a statement reads the heads of all its tables together, and stops the unread ones before the first commit that any of them must leave out.
If two were read apart earlier and do not fit, a write is refused with a conflict. Compactions and resolves do not count, and a script fixes at its `BEGIN` the tables that its writes will read together.

**Test.** `python/tests/test_one_snapshot.py`.

**Cost.** One or two more rounds of reads for a statement of several tables. On busy tables, a transaction that first uses two of them apart, and then in a later call writes from both, will seldom get through.
Within a transaction the order goes by commits' times, so a table that joins an earlier one may be read as far back as committers' clocks differ.

**Tried.** Reading every table of a transaction as of its first. Freshness would then rest on clocks for all transactions, and not only where the other choice is a wrong answer.
