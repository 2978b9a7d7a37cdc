# A repair under a fast clock dated a log a month ahead

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** In a folder, `repair` ran under a clock that was 30 days fast. The mended table's later commits were dated that far ahead. No release had this.

**Cause.** The [fence against old uploads](repair-let-a-deleted-upload-in.md) was chosen without a look for a leap of the clock, and a committer dated its segment by that clock.

**Fix.** The repair looks for a leap first, as a vacuum does, and leaves it out of the fence. After a leap it writes the segment itself, dated by the log or by that fence.

**Left.** A repair that finishes a lost unpin, pins again or withdraws a transaction still dates those records by the fast clock, as any commit does.

**Test.** `test_a_repair_under_a_fast_clock_dates_no_log_ahead`.

**Cost.** In a folder, one get for each table that has lost segments.
