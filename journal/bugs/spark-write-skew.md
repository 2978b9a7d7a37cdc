# Spark saved write skew between serializable tables

**Found by** an independent test of what the documents admitted, run by a model.

**Showed.** Two inserts each found a parcel missing from the other's table, and both were saved. A read of `changes` was not checked either.

**Cause.** A commit carried only the scans of its own table's rows.

**Fix.** Every write gives the core what it read of each table in its lake, through any catalog. The core commits those reads as a transaction does.

**Test.** Spark's `IsolationTest`.

**Cost.** A write reads the definition of each other table that it has read. With a serializable source it is a transaction, and may be refused. An append with `keep` needs the extension.
