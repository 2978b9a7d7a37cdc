# Random histories shared with engines, odd names, and the known issues

Of `14b1577`, by someone who wrote none of it.

| Attacked | Result |
|---|---|
| About 200 histories of 70 steps on up to three tables, against a plain model, in a folder and in the store. Random columns, keys and partitions; every native write, transactions, imports, changes of columns, renames, drops, pins, restores, compactions and vacuums. PyIceberg and DuckDB wrote too, and in some Spark. Upkeep and changes of columns also fell between a write and its commit. Each way of reading was tried on the latest version, old ones, pins and times | No row was lost or wrong. **[Three kinds of change to columns were refused](../bugs/engines-changes-of-columns.md), and Spark [failed at imported booleans](../bugs/imported-booleans.md).** Both fixed |
| Seven such histories with writes of up to 120,000 rows, against DuckDB. Files of up to 50 MB, which are uploaded in parts, from racing native writers and PyIceberg | Held |
| Names that differ only in case | **[DuckDB read and wrote the wrong table](../bugs/tables-that-differ-in-case.md).** Fixed |
| Eleven odd characters and forms in the paths of lakes and of imports, and 18 odd names of columns, with dead rows, through five readers | Each was right or refused |
| Tables swapped, dropped and made anew under handles, pickles, staged rows and open transactions. Two versions of a table in one query. Spark's purge and procedures | Held |

**PyIceberg's own faults,** which show in what it sends or does with a file's rows: a delete with `AND` or `OR` can take or leave the wrong rows where a column is null,
and `a < 2**40` gives the nulls of a file from before `a` was widened. Later histories gave it no such delete. Both are taken up [below](#a-review-of-these-fixes).

**Left.** DuckDB sends the renames and drops of a transaction apart, by name, so one may be saved though its commit fails, or meet a table that has taken the name since.
The property `sort-by` does not follow a column that is renamed, which changes no answer.

**The known issues.** All 29 Python cases that are expected to fail do so, each at the check that states its bug. With the four in Rust, which were read and name their panics, they were the README's 21 issues, no more and no fewer.
Four sentences of earlier reviews called things open that have been fixed, and are mended.

With the fixes for names and for columns, the compatibility kit fails just the cases that are listed.

Not attacked: Trino, and a change of day, which [an earlier review](engines.md#a-third-look) tried.

## A review of these fixes

Of `ee91366`, `806aae7`, `7ebe05c`, `7d1d4b4` and `8037f85`, by someone who wrote none of them. No change of columns was accepted wrongly.

| Attacked | Result |
|---|---|
| Eight transactions of `ALTER TABLE` by DuckDB, and PyIceberg's return to an earlier schema with and without rows. Each alone, and after another's new column, a column dropped and added again, or a table made anew. Spark's drop from a cached table | Held: no stale change undid another's, and no dropped value came back |
| Members of structs, lists and maps dropped and added again, widened, renamed and all replaced, in own and imported files, read by PyIceberg, Polars, DuckDB and Spark | Stored values were right. **DuckDB [lost the nulls of structs](../bugs/files-from-before-a-change-of-columns.md), and [an undone rename shut engines out](../bugs/undone-rename-and-imports.md).** Both fixed |
| Eight more imports of booleans and of other encodings, through the same four | Held. Own files with booleans are not copied |
| DuckDB's listings, creates, drops and renames beside names in another case | **It [created a table in the wrong namespace](../bugs/tables-that-differ-in-case.md).** Fixed. Other tables stay usable |
| PyIceberg's own faults, in its SQLite catalog and in ours | **Its filters of [widened columns](../bugs/files-from-before-a-change-of-columns.md) are fixed, at the price of copies. Its [deletes beside nulls](../bugs/pyiceberg-nulls-in-filters.md) lose rows, and are open** |

**Left.** Once DuckDB has met the namespace `S`, it says that the tables of `s` do not exist. An engine that gives a dropped column's name to a new one, in a table with imported files, is told that the outcome is unknown, though it is saved;
engines are then [refused that table](../../spec/catalog.md#what-is-refused), as after a native change.

Trino's tests pass, before and after these fixes.

## A review of the copies after a widening

Of `170e9c6` and `d57a9bf`, by someone who wrote neither. No row was lost or wrong.

| Attacked | Result |
|---|---|
| Sixteen random histories in a folder, against a plain model: widenings, dead rows, imports, restores, compactions, vacuums and undone renames. PyIceberg deleted and overwrote, and in four Spark deleted, updated and merged. PyIceberg, Polars and DuckDB read old versions too | Held |
| Writes that were begun before a widening and committed after it, by a native writer, PyIceberg and a cached Spark | Held |
| Two copies of one file, after two widenings, once its rows were deleted and compacted | Cleanup took both |
| Names taken back, against the rules for stale writers and imports. Swaps and restores were only read through | Held. A file with both of a field's names cannot be imported |
| The cost | **Too great for the usual case, an id that outgrows `int32`: the whole table was copied before any engine could load it.** Now a file whose integers have no null and neither end of that type [is not copied](../bugs/files-from-before-a-change-of-columns.md). All four engines filter such files rightly by numbers beyond it |

**Left.** Widening floats, a nested field, or integers with nulls still copies those files, and a large table is out of every engine's reach until that is done. Only PyIceberg needs it,
but sparing the others would take a second history of snapshots. Once a decimal has been widened, PyIceberg [raises](../bugs/pyiceberg-widened-decimal.md) at a filter with more digits than an older file's type. It gives no wrong rows, so that file is not copied.

The reviewer wrote the rule for integers. Another then had PyIceberg scan and delete by 77 filters at and beyond the ends of `int32`, on files that it leaves uncopied, and all were right. Not attacked: Trino, a real stream across a widening, and large tables.
