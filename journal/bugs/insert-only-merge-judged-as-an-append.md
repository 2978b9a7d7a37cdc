# An engine's statement that read, and only inserted, was judged as an append

**Found by** an independent test of the catalog with real engines, run by a model.

**Showed.** On a serializable table, a `MERGE` that found no row was saved beside a racing append of its key. With no race, one whose condition missed a key's row gave that key a second. DuckDB's overwrite of an empty range was saved beside another overwrite of it.

**Cause.** All three arrive as plain appends, and got a basis that had read nothing.

**Fix.** An append counts as having read its table, unless it is a stream's batch or the table has `ledgerline.blind-appends`. One from a SQL engine may not double a key. DuckDB's conflicts as an insert by a merge does.

**Test.** `check_statements_that_only_insert` and `test_two_overwrites_of_an_empty_range_do_not_both_stay`.

**Cost.** An engine's plain append to a serializable table loses to any racing write, until that property is set. A SQL engine's insert reads the keys within its bounds, and is refused for one that is there.

**Left.** Two such overwrites that are both DuckDB's are both saved if their keys differ. Two racing `INSERT`s send the same, and to refuse those would end concurrent loading of a table with a key.
