# PyIceberg's deletes take or leave the wrong rows beside a null

**Cannot be fixed here.** PyIceberg 0.12's own scans still give such rows, as the catalog never sees their filters. `test_pyicebergs_scan_gives_a_null_that_its_filter_leaves_out` shows it in PyIceberg's own catalog too.
An overwrite that gives no filter, and writes again every key that it took, sends what an upsert does. It loses no row, but can leave one that it should have taken (`test_pyicebergs_overwrite_leaves_a_row_that_it_should_take`). To refuse it would refuse every upsert into a table with a null.

**Showed.** `a = 1 OR (a IS NULL AND b = 1)` also deleted a row with a null `a` and another `b`. `a = 1 OR b = 1` left a row with that `a` and a null `b`. PyIceberg's scans by the same filters were right.
On a column of 32 bits, `a < 2**40` gave the nulls in a scan, and a delete emptied the table. And a scan by `a NOT IN (1, 2)` gives the nulls, though a delete rightly keeps them.

**Cause.** A delete keeps the rows where the filter is false, or where a column that it does not test for null is null. That is not the same as where it is not true. A comparison with a number beyond the type becomes `true`.

**Fix.** On a table that has a null, its delete or overwrite must repeat the filter in `ledgerline.replaces`. The catalog counts the rows that match, and refuses it unless just those went (`crates/iceberg/src/write/nulls.rs`).
Every file counts, and not only those that it rewrote, since a row that it wrongly leaves may lie in any. An upsert by key needs no filter.

**Test.** `python/tests/engines/test_pyiceberg_nulls.py`.

**Cost.** Each delete reads the columns whose bounds allow a null, until it finds one. The check then reads the filter's columns. An upsert into a table with nulls and no key has to be written as an overwrite with its filter.
In a debug build, one run each, a whole delete of one row took 0.5, 1.2 and 4.4 s from a file of 10,000, 100,000 and a million rows.

**Tried.** In PyIceberg's own SQLite catalog, eight filters matched and left the very same rows as in ours. The filter is applied to rows in memory, which no form of file or of statistics steers.
Only where the file's type was the cause could we help: [a widened column](files-from-before-a-change-of-columns.md).

We also had PyIceberg 0.12 ask for its scans to be planned, by `scan-planning-mode=server`. It then sends the filter, but no snapshot unless the job names one. Two handles of one catalog, at versions 1 and 2, sent the same URL, headers and body.
So the catalog could only guess the version, and a handle's scans would no longer be of its snapshot. The setting is for a whole catalog, so that would befall every table to mend one kind of filter.
