# Racing appends were refused for a pair of columns that only looked like a key

**Found by** an independent test of the connectors, run by a model.

**Showed.** Two PyIceberg appends of 100 rows, each row with an id of its own, raced on a table with no key. The second was refused in 4 of 15 runs.

**Cause.** A customer and an amount told all the rows apart by chance, so the first repeat of that pair looked like two upserts of one row.

**Fix.** No pair counts as a key if the first column tells apart the table's rows and the write's own.

**Test.** `test_racing_appends_may_share_values_that_are_no_key`.

**Cost.** In such a table, two racing upserts by two later columns are both saved. They send just what those appends do. That case of `test_upserts_conflict_by_the_columns_that_tell_rows_apart` is expected to fail.

**Left.** Three of those 15 runs are still refused, because the customer alone told all the rows apart. Two upserts by that column would send the same, so to let the appends pass would double the upserts' row. That case is expected to fail too.
