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

## The documents again, at `04af678`

**Run as written,** on an optimised build:
- `make build` in a fresh clone, which took 112 minutes of processor time, and with it the examples of the README, the guide and `sql.md`. The last failed for lack of DuckDB, which `make build` now installs.
- `make demo` began to compile DataFusion again, and was stopped. Its command was run with an existing build, at a load average of up to 360 on 32 cores. It lost nothing and read nothing wrongly, but saved only 3,495 of some 9,000 commits in its time.
- `operations.md`: the four servers with tokens and TLS, every metric and route that it names, an outage, SIGTERM, and a backup from a bucket to a folder.
- `cleanup.md`: a dry run beside a real one, a late commit, pins through a drop and a purge, both ways past a lost segment, the drop of a damaged table, and a mended data file.
- `sql.md`: about 130 statements for its lists of statements, meanings, refusals, remedies and differences.
- Samples of `SECURITY.md`, `buckets.md`, `compaction.md`, `engines.md` (with PyIceberg) and `store.md`. The layers of `ARCHITECTURE.md` are those of the crates' manifests, and a write and a read made no listing.

**Found, and fixed.** [The maintainer's `/health`](../bugs/maintainer-well-in-an-outage.md), [the counts of a restore](../bugs/restore-counted-no-rows.md) and [tuples that begin with an expression](../bugs/tuple-that-begins-with-an-expression.md).
The help of `--allow-imports` gave a wider default than the real one. `sql.md` did not say that text is read to microseconds before it is stored as a time, as in DuckDB.

**Compared.** Every test that is expected to fail, in Python and in Rust, belongs to one of the known issues, and each issue has one. Each of W1 to W16 has its file, and the false statements of `9bf93ca` are gone.
No function, constant, public field or dependency of the product is without a use, going by names. What it repeats for six lines or more is boilerplate, such as a trait's signatures.

**Not checked.** The figures of speed and cost, most of the stated time limits, `format*.md`, `model.md`, `simulation.md`, and anything about Spark, Trino or DuckDB's catalog.
