# The right to write the lake's inbox was a right to commit to every table

**Found by** a review of the relay's rights, made by a model.

**Showed.** A process that could write only `lake/inbox/` and `lake/probes/` saved a transaction in two tables.

**Cause.** The inbox's leader coordinated whatever was posted, with its own credentials.

**Fix.** A post needs [a permit in each table's folder](../relay-rights.md#the-lake-logs-inbox). Otherwise its transactions are handed back.

**Test.** `the_right_to_write_the_lakes_inbox_commits_to_no_table`.

**Cost.** With no relay, a transaction on busy tables takes a put and a get more for each table, and waits for one of each. Writers of earlier releases coordinate for themselves, which is slow on busy tables.
