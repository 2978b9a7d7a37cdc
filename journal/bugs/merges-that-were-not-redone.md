# A merge that was not redone doubled a key

**Found by** an independent test of changes of rows, run by a model.

**Showed.** A merge on the whole key had a subquery in a `WHEN` clause, an empty source, or a source whose key was a decimal, a float or a finer time. It doubled a key beside an append, and was refused beside an upsert.

**Cause.** Only the last join of the plan was looked at, and only through casts that widen. A statement that was not redone did not mind appends.

**Fix.** The join is the first that the target meets, through any cast that can be undone. A merge with an empty source inserts nothing. A statement that still cannot be redone guards the keys that it writes, as an `INSERT` does. A subquery that equals the source is no longer cut down with it.

**Test.** `python/tests/sql/test_overtaken_merges.py`.

**Cost.** A statement that cannot be redone may have to read the keys of racing appends.
