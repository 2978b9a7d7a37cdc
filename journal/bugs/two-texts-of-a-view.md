# A transaction went by two texts of one view

**Found by** an independent test of statements, views and replaces, run by a model.

**Showed.** A serializable transaction copied the rows of a view and then deleted them. The view was replaced in between, so it deleted a row that it had not copied.

**Cause.** Each statement looked up the latest text, and the transaction kept no note of it.

**Fix.** A transaction keeps each view's first text. Its commit is refused unless that text and its tables were there together. In a serializable one, each view is a part of the commit.

**Test.** `sql/test_views_over_time.py`.

**Cost.** The commit of a transaction that has read a view may take one more round of reads. The manual used to promise the latest text.
