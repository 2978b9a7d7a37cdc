# A replace gave write skew between serializable tables

**Found by** an independent test of statements, views and replaces, run by a model.

**Showed.** `CREATE OR REPLACE TABLE a AS SELECT x + 1 FROM b` raced a serializable transaction that set `b` from `a`. Both were saved, with a result that neither order gives.

**Cause.** A replace had a commit loop of its own, which wrote to one log and knew of no other table.

**Fix.** It goes through `commit_rebasing`, with a part in each serializable table that it has read.

**Test.** `sql/test_races.py`, where `replace from s` meets `skew`.

**Cost.** With such a source it is a transaction. Otherwise it reads each source's definition once more, beside the read of its own table.
