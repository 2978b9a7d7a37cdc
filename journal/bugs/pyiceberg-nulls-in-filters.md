# PyIceberg's deletes take or leave the wrong rows beside a null

**Open.** In PyIceberg 0.12, for its deletes and the filters of its overwrites. To be safe, delete with Ledgerline itself or with Spark.

**Showed.** `a = 1 OR (a IS NULL AND b = 1)` also deleted a row with a null `a` and another `b`. `a = 1 OR b = 1` left a row with that `a` and a null `b`. PyIceberg's scans by the same filters were right.
On a column of 32 bits, `a < 2**40` gave the nulls in a scan, and a delete emptied the table. And a scan by `a NOT IN (1, 2)` gives the nulls, though a delete rightly keeps them.

**Cause.** A delete keeps the rows where the filter is false, or where a column that it does not test for null is null. That is not the same as where it is not true. A comparison with a number beyond the type becomes `true`.

**Test.** `test_pyiceberg_deletes_just_the_rows_that_match_beside_a_null` is expected to fail.

**No fix is possible.** In PyIceberg's own SQLite catalog, with no part of Ledgerline involved, eight filters matched and left the very same rows as in ours. The filter is bound to the schema and applied to rows in memory, which no form of file or of statistics steers.
It is never sent, so the catalog gets the same files and summary as for a right delete of those rows by their ids. To refuse every delete from a file with a null would end most deletes that are right.
Only where the file's type was the cause could we help: [a widened column](files-from-before-a-change-of-columns.md).
