# A serializable transaction was saved though its table had lost a column or its name

**Found by** an independent test of transactions, run by a model.

**Showed.** It counted rows of `a` by a column. Another process dropped the column and added it again, or gave the table's name to another, and then appended to `c`. The transaction saw that append, and was saved.

**Cause.** A read was compared only with the bounds of rows that came and went.

**Fix.** In a transaction of several tables, the basis of a serializable read has the revision that it saw, and the name by which it found the table. The committer checks both against its state, and waits for a rename that is queued. A transaction with no writes makes the same check itself.

**Test.** `test_serializable_reads.py`, and `overtaken::a_rename_refuses_a_serializable_read`.

**Cost.** No request. The drop of a column that was not read refuses too. A relay of an earlier release does not make the check.
