# A refused statement started again on an emptied source

**Found by** an independent test of statements, views and replaces, run by a model.

**Showed.** A merge that deletes what its source lacks read a view of a staging table. The next load emptied that table and saved the view again, and a row of the target changed. The merge was refused, ran again unasked, and deleted every row.

**Cause.** The loop that expands views took any conflict for a sign that its views were stale, and began again with a new snapshot.

**Fix.** It begins again only until its views have been found to go with its tables, which is before any row is read.

**Test.** `test_a_refused_write_does_not_start_again_because_its_view_was_saved_again`. The sweep of races cannot show it, since to run last is one of the orders that it allows.

**Cost.** The caller now gets that `ConflictError`.
