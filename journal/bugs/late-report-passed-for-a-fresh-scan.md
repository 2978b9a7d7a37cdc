# A late report of a query let Spark's next overwrite undo a saved write

**Found by** a review of the rule for [older loads](../rows-from-an-older-load.md) with real engines, run by a model.

**Showed.** Spark took a checkpoint of a table, another writer saved an upsert, and Spark counted the rows and then overwrote the table from the checkpoint. With each report of a scan held up for 0.6 s, the overwrite was saved and the upsert was gone.

**Cause.** Any report that arrived after the write had opened its target passed for that write's own scan. Spark sends reports in the background, so the count's came late.

**Fix.** Traces of 22 ways to write showed that a statement which scans its table does so through the handle that writes, or opens the table again after it. A report now counts only then.

**Test.** `test_a_late_report_of_a_query_does_not_pass_for_a_scan_by_the_next_write`.

**Cost.** No request is added. Five ways to write from a fresh scan, in a session with an older load, still land.
