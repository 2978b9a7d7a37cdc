# An engine's null in a required nested column made the table unreadable

**Showed.** DuckDB inserted a null list into a required column, and every later scan raised `CorruptError`.

**Cause.** Only the footer was checked, and nested columns have no bounds.

**Fix.** Every row is now read before [the catalog commits copies](D3-engine-deletes-its-files.md).

**Test.** `test_a_null_in_a_required_nested_column_is_refused`.

**Cost.** That of the copy.
