# A cast of a JSON string to a number gave null

**Found by** an independent test of queries, run by a model.

**Showed.** `TRY_CAST(doc->'a' AS INT)` of `"5"` was null, where DuckDB gives 5.

**Cause.** JSON is held as text, so the cast saw the quotes.

**Fix.** A cast of an extraction to anything but text or bytes extracts plain text. JSON that has passed through a column is still text with its quotes.

**Test.** `test_a_cast_of_json_reads_a_strings_text`.

**Cost.** None.
