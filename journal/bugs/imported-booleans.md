# Spark could not read an imported file of pyarrow's that has booleans

**Showed.** Every query or rewrite that read the column failed with "Cannot support vectorized reads". DuckDB failed likewise at integers in `BYTE_STREAM_SPLIT`. No answer was wrong.

**Cause.** pyarrow writes booleans in runs, which Iceberg's reader for Spark cannot decode. The catalog judged a file by its types, and not by its encodings.

**Fix.** Engines are shown [a copy](../../spec/catalog.md#copies) of such a file.

**Test.** Two more of the odd tables in `test_iceberg_forms.py`, which every engine reads: `flags` and `split`.

**Cost.** The first load copies each such file, whichever engine asks, and the copy is kept as long as the file.
