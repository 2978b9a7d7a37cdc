# Two engines' upserts by a later column were both saved in a table with no key

**Found by** an independent test of what the documents admitted, run by a model.

**Showed.** Two upserts by `depot` each added a row for one new depot.

**Cause.** Neither PyIceberg nor DuckDB says which columns it went by, and the catalog tried only the first ones. PyIceberg asks for no plan of an upsert's scan, even if the catalog offers plans.

**Fix.** Any one or two columns count as a key if they tell apart all the table's rows, and the write's own. So appends that share a new day pass, once any day has two rows. Neither a rival's dead rows nor rows with a null in the key count as repeats, or a rival that upserted twice, or two null keys, would hide the key.

**Test.** `test_upserts_conflict_whatever_columns_they_go_by`.

**Cost.** A write that has missed a rival reads both their rows again, and the table's candidate columns up to the first repeat or a million rows. Two true appends conflict if they are the first to repeat a value of such columns, which is likeliest in a table of a few rows.

**Ended** by [a rule that guesses no key](../catalog-guesses-nothing.md), which replaced this fix.
