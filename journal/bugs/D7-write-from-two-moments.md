# A SQL write reads its tables at different moments, and deletes valid rows

**Showed.** `DELETE FROM lines WHERE id NOT IN (SELECT id FROM orders)` deleted a line whose order had been saved before it.

**Cause.** A write ran in a transaction, which read each table when it came to it. That keeps other transactions whole, but not single commits in order.

**Fix.** A lone write of several tables begins from a snapshot, and an overwrite's target is one of them. Within a transaction, a statement reads the heads of all its tables together, and stops the unread ones before the first commit that any of them must leave out.
A script fixes at its `BEGIN` the tables that its writes will read together.

If two were read apart earlier and do not fit, the write is tried without writing (`sql/src/apart.rs`): on what was read, and on the snapshots just before and just after that, each with the transaction's own writes laid over it.
When two of the three agree, that is its effect. So a write that was right at all is saved as it was, and the delete above leaves the new line alone.
It is refused only if what was read gives an effect that neither snapshot does, and they differ from each other too. Any answer would then be wrong, or would contradict what the transaction has been shown. That is a true conflict. [Two gaps in this](passed-over-rows-taken-away.md) were closed later.

**Test.** `python/tests/test_one_snapshot.py`.

**Cost.** One or two more rounds of reads for a statement of several tables. One whose tables were read apart runs its query up to three times more. If it writes random values, its trials never agree, and it is refused. Sums of floats and a `LIMIT` with no order often differ from run to run too.
Within a transaction the order goes by commits' times, so a table that joins an earlier one may be read as far back as committers' clocks differ.

**Tried.** Refusing every write from tables that do not fit: on busy tables hardly any got through.
Reading every table of a transaction as of its first: freshness would then rest on clocks for all transactions.
Moving the earlier table forward was rejected: a transaction that copies `orders` to an archive, and then deletes those that have lines, would delete an order that it never copied.
