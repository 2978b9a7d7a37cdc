# Spark could no longer read a table that a transaction had only read

**Found by** an independent test of the Iceberg catalog, run by a model.

**Showed.** A serializable transaction read `a` and wrote `b`. Once a Spark session had loaded `b`, all its queries of `a` failed until `a` changed.

**Cause.** A commit names all the tables of its transaction, including those that it only read. The catalog took the latest version of `a` to lack the transaction, and revoked its list of manifests.

**Fix.** An opening is revoked only if its own table's log has a later transaction with the other table.

**Test.** `test_a_table_that_a_transaction_only_read_stays_readable`.

**Cost.** A load that might revoke an opening first reads that table's later commits.
