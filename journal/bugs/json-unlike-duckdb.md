# `json_valid` and casts of JSON differed from DuckDB's

**Found by** an independent test of queries, run by a model.

**Showed.** `json_valid` was false for `NaN`, which Python writes, and for `[1,]`. `TRY_CAST` to a number gave null for `true`, and for `"5"` once it had passed through `coalesce` or a subquery.

**Cause.** The parser was strict. JSON has the type of text, so a cast knew it only straight after an extraction.

**Fix.** The parser is given a text of the same length without what it refuses. A value that is cast is traced back through the plan, and is read as JSON if it comes from an extraction. A mark on its field was not used, since DataFusion loses the mark of a UUID in most operations.

**Test.** `python/tests/sql/test_json_as_duckdb.py`.

**Cost.** One more pass over a document for each step of a path.

**Left.** JSON that is put in a table, a struct or a map is plain text.
