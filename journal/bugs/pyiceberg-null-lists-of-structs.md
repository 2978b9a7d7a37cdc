# PyIceberg reads a null list of structs as an empty list

**Showed.** In PyIceberg 0.12 a column of `[{"n": 1}]` and null came back as `[{"n": 1}]` and `[]`, and a delete of another row stored that. DuckDB read the same file rightly. A map of structs fares the same.

**Cause.** PyIceberg builds each such list again from its offsets, which have no nulls.

**Fix.** PyIceberg is refused a version that has such a null (`crates/iceberg/src/null_lists.rs`). If one races its commit, the answer lists only snapshots that cannot be read.
Its new rows are refused if one has an empty list, unless the job says in `ledgerline.empty-lists` that none was null. No release of PyIceberg is known to be right, so none is spared.

**Test.** `python/tests/engines/test_pyiceberg_nulls.py`.

**Cost.** A server reads those columns of each file once, at PyIceberg's first load. Polars loads through PyIceberg, and so is refused too.
The older snapshots of a load are not searched, so a scan of one can misread a null that has since been deleted.

**Tried.** No form of file or metadata helps: in PyIceberg's own SQLite catalog, a null that pyarrow had written was read as `[]`, and an append of a null wrote `[]`.
The first fix refused only a rewrite that seemed to have emptied the nulls, and left reads and appends wrong.
