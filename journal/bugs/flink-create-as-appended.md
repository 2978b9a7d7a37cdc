# Flink's `CREATE TABLE IF NOT EXISTS ... AS` appended to a table that existed

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** Running the statement twice doubled the rows, with or without `table.rtas-ctas.atomicity-enabled`.

**Cause.** Flink runs the insert whether or not it has created the table.

**Fix.** The sink is told that the name was in use. An atomic job that ends then discards its rows. Any other goes on only from its own state, and else fails. It must not discard them, since an application that recovers plans its statement again, and finds the table that it has only begun to fill.

**Test.** `ReplaceTest.creationAddsNothingToTablesThatExist` and `endlessCreationGoesOnOnlyFromItsState`.

**Cost.** A script that meant to append must say `INSERT INTO`. A query whose rows are discarded still runs.
