# Trino saved values in the wrong columns

**Showed.** While Trino planned `INSERT INTO t (a, b) VALUES (10, 20)`, `a` was dropped and `c` added. The row was saved with `b = 10` and `c = 20`.
So it was after a column was moved, among a struct's members, and for a `MERGE` that inserts.

**Cause.** Trino plans by the load that opens its table, and takes its files' columns from the next. It fills them by position. The files look like any that were written by that second load.

**Fix.** Its rows are refused with a 409 if the two versions have other columns. [Its token for that table](trino-doubled-a-key.md) tells the first.
With no token it may read, and its writes are refused with the settings to add.

**Test.** `test_rows_that_trino_planned_for_other_columns_are_refused` and `test_a_java_client_needs_a_token_though_the_catalog_asks_for_none`. With Trino, `test_an_insert_beside_a_change_of_columns_puts_no_value_in_another`.

**Cost.** If a commit comes between the two loads of a table that has been altered, the catalog reads both versions, and refuses the insert if they have expired.

**Tried.** With no token, the catalog went by its files' folder, and by a note of every order of columns that the client had been shown. Once that note was lost, another query's load passed for the insert's own.
