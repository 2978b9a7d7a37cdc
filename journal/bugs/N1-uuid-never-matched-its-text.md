# A UUID column never matched its text

**Showed.** `DELETE FROM t WHERE id <> '…'` took the row that it should have kept. Every other extension type of Arrow came back as its storage.

**Cause.** Tables dropped a field's extension type, and SQL compared the 16 bytes with the 36 letters.

**Fix.** [UUID is a type](../uuids.md). Text that meets 16 bytes is read as a UUID or fails, and quoted text that cannot equal fixed bytes of another length is refused. So are other extension types.

**Test.** `test_uuids.py`, `test_sql_uuids.py` against DuckDB, and `test_engine_uuids.py` with PyIceberg, DuckDB and Spark.

**Cost.** No request. Engines skip no files by a UUID, and the catalog copies other writers' files that have one.
