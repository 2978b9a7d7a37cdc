# Two engines' upserts by a later column were both saved in a table with no key

**Found by** an independent test of what the documents admitted, run by a model.

**Showed.** Two upserts by `depot` each added a row for one new depot.

**Cause.** Neither PyIceberg nor DuckDB says which columns it went by, and the catalog tried only the first ones. PyIceberg asks for no plan of an upsert's scan, even if the catalog offers plans.

**Fix.** Any one or two columns count as a key if they tell apart all the table's rows, and the write's own (`crates/iceberg/src/write/likely_keys.rs`). So appends that share a new day pass, once any day has two rows. Neither a rival's dead rows nor rows with a null in the key count as repeats, or a rival that upserted twice, or two null keys, would hide the key.

**Test.** `test_upserts_conflict_by_the_columns_that_tell_rows_apart` and `test_racing_appends_may_share_values_that_are_no_key`.

**Cost.** A write that has missed a rival reads both their rows again, and the table's candidate columns up to the first repeat or a million rows. Two true appends conflict if they are the first to repeat a value of such columns, which is likeliest in a table of a few rows.

**Open.** Both are still saved if they go by three or more columns that are not the first, by columns in which the table has repeats already, or have over four million values. So may be upserts of one row each that found the table empty, whose case is expected to fail. In a wide table nearly any two rows agree in enough columns to tell all the rows apart, so wider keys would refuse plain appends.
