# A lost report of a scan let two merges insert one row

**Found by** a reading of the known issues, and then shown with Trino behind a proxy by an independent test, run by a model.

**Showed.** In a table with no key, Trino's `MERGE` and a native one both inserted the same missing row.

**Cause.** An append counted as blind if no scan had been reported, and reports are sent in the background.

**Fix.** Silence proves nothing. Spark's and Trino's appends are judged as PyIceberg's and DuckDB's were. The notes of Trino's scans, and the server's record of when it may have lost a report, are gone.

**Test.** `test_an_append_may_be_a_merge_though_no_scan_was_reported`.

**Cost.** Racing `INSERT`s of Spark's or Trino's into a table with no key refuse each other, until it has `ledgerline.blind-appends`. Native appends still refuse nothing.
