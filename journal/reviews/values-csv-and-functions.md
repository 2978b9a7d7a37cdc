# A review of the CSV reader, of values from Python, and of the last fixes of SQL

**Attacked,** beside the build from before these fixes:
- CSV: 150 random files against Python's `csv`, through `append`, `create` and `scan`, with quotes, each kind of line's end, byte order marks, zero bytes and ragged rows. 27 odd files, and an export and append of 27 kinds of value.
- 110 columns of Python's, NumPy's, pandas' and Polars' values, and `to_pandas` of long integers at each depth.
- 200 statements against DuckDB: guarded logarithms, `nullif` in each clause, negative intervals, bytes beside text, classes, sort keys, late times and `lag`.

**Held.** No CSV file was misread, and no ordinary column of values was newly refused or changed. Checking Python's structs and NumPy's scalars takes two to seven times as long as before, and lists of NumPy's integers 60 ns an item.

**Broke, and fixed.** [Bytes joined to a number, or in `array_to_string`](../bugs/escapes-in-bytes.md); [late texts in `to_timestamp`, and a late leap second](../bugs/summer-time-after-2099.md);
[a pandas series of bytes](../bugs/values-misread-on-their-way-to-arrow.md); [long integers beside a null list](../bugs/to-pandas-rounded-long-integers.md); [the memory of a ragged line](../bugs/csv-empty-text-and-null.md).

**Fixed later.** [A minus before a shared column](../bugs/minus-before-a-shared-column.md), which is older than these fixes.

**Left as it is.** An export's durations and bytes cannot be appended from CSV: both are refused, as they were. `ln` with `FILTER` in a window now fails outside its domain, as in DuckDB.

**Changed tests.** Each is as strict as it was.
- `test_what_would_be_ordered_wrongly_is_refused` lost the comparison of lists of intervals, which now has an answer that is held against DuckDB's, and gained `list_max`.
- `so_are_rows_that_are_sorted_by_a_long_list_of_small_values` runs its first workload again, and the later one too.
- The three shims are built by one function, with the same flags and the same skip. The rest only gained cases.
