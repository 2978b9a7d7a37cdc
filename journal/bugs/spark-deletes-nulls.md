# Spark's `DELETE` by `<>` took the rows with a null

**Showed.** Through the catalog, `DELETE FROM t WHERE v <> 5` also deleted rows whose `v` was null. So did `NOT LIKE 'a%'`. `NOT IN`, `>` and `IS NULL` were right, as was every `SELECT`.
It took a file with only nulls in that column, which earlier releases show too, or one with nulls and values whose bounds leave out 5. Those had just gained their statistics.
On a table with buckets, PyIceberg's `scan("v != 5").count()` counted the nulls too.

**Cause.** In Iceberg's expressions a null is unequal to every value. Spark hands its condition to those unchanged, and drops a file unread if its statistics or its partition show that all rows match.
The commit names the files and not the condition. An overwrite by a filter goes the same way.

**Fix.** Where Spark may write, a file has no statistics for a column in which it has a null. Spark then reads the rows, or refuses the overwrite. A file of nulls is in no bucket, except in a brief answer.
Trino, DuckDB and loads by `@` keep the statistics. Manifests that an earlier release cached are written again.

**Test.** `check_nulls_are_not_unequal` and `test_pyiceberg_counts_no_null_as_unequal`, in `python/tests/engines/test_iceberg_skipping.py`.

**Cost.** Spark skips no file by a column that has a null there, and nor do PyIceberg and Polars, which share its manifests. Spark's overwrite by `depot = 'oslo'` is refused if any `depot` is null, where a partition of nulls used to pass.
The property `ledgerline.skip-beside-nulls` gives both back for the columns that it names, and the catalog then refuses Spark's removal of a file with a null in one of them. So it chooses between two refusals.

**Wrong guess.** That property was first a switch for the whole table, with a warning in the manual, and so it brought the bug back. With the refusal added, a switch would have been of little use: a file with a null in any column could not be overwritten, and most files have one.

**Tried.** At first no engine was shown a bucket of nulls. DuckDB then read that file for `v = 0`, though its counts show only nulls.

**Considered.** None of these was built.

| Option | Why not |
|---|---|
| Show only some of the statistics | Whatever lets `v = 5` skip a file is exactly what proves `v <> 5` of all its rows |
| Refuse the commit | `day = 7 AND v <> 5` can remove the same files as `day = 7`. So every delete of a file with any null would be refused, and `TRUNCATE` too |
| Take the condition from Spark's report of its scan | Reports may be lost or late, and an overwrite makes none |
| Show a file that matches no condition wholly | Spark would then refuse every overwrite by a filter |
| Manifests of their own for PyIceberg, whose deletes [are checked](pyiceberg-nulls-in-filters.md) | It would keep its skipping, for a second set of puts in each load. This is the next step |
