# A repair and a drop each wait for the other

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** The lake's log lost its end, and a pinned table its whole log. `repair --give-up` told the user to unpin first, and `unpin` to repair first. With a live table whose log is damaged, `repair` fails at that table, and `drop` at the lake's log.

**Cause.** A repair changes nothing unless it can do everything, and neither `unpin` nor `drop` can write to a lake log that has lost its end.

**Fix.** If the lake's log has lost segments, the pin of a wholly lost table is given up by its id, like any other.

A live table with a damaged log still stopped the repair, since to pass over it would lose the verdicts that only it had noted. A repair now [asks for those](../repair-plan.md#a-damaged-log), and counts them as lost.

**Test.** `python/tests/storage/test_lost_lake_and_table.py`. The test of the damaged table is expected to fail.
