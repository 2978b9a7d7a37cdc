# The library and the command as a new user meets them, and the documents

**Attacked.**
- About 150 columns of odd Python, NumPy, pandas, Polars and DuckDB values, 70 text files, and 160 slips in conditions, settings, imports, transactions and copies of a lake.
- Random histories against a plain model: every type, nested too, at its extremes, in sliced, chunked and encoded arrays; keys and partitions of every type; all writes, imports, compactions, restores and changes of nested columns. Each version, filter, `get` and range of `changes` was compared.

**Found, and fixed.** [Values misread on their way to Arrow](../bugs/values-misread-on-their-way-to-arrow.md), [long integers in `to_pandas`](../bugs/to-pandas-rounded-long-integers.md),
[empty texts and nulls in CSV](../bugs/csv-empty-text-and-null.md), and [`changes` across a restored column](../bugs/changes-across-a-restored-column.md). No scan, filter or `get` was wrong.

**Left as it is,** since pyarrow or DuckDB does the same: a JSON key that is given twice keeps its last value; a pandas `Period` is stored as its number; a pandas range index that lies only in a Parquet file's metadata is no column.
A property called `retention` is only a property.

**The fixes that were reviewed.** The tests of [a rolled-back log](../bugs/rolled-back-under-a-relay.md), [slips in an address](../bugs/one-slash-made-a-folder.md), [settings in capitals](../bugs/settings-in-capitals.md) and [pandas' times](../bugs/pandas-timestamp-as-of.md) each fail without their fix.
`test_the_journal_indexes_every_entry` is stricter than it was: it makes the same demand of `journal/`, and now of `journal/limits/` too.

**The limits.** Two of [the sixteen](../limits/README.md) have something left. W13 has a fix that was built and found too dear, and W7 a remedy that needs NFS to try.
