# Nothing expired after an undrop, for as long as the table had been dropped

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** A row was erased, its table was dropped, and 55 days later it was brought back. The row was still in the bucket on day 105.

**Cause.** Cleanup asks which version was the latest one retention ago. At a time when the table lay dropped there is none, which it took for version 0.

**Fix.** It then takes that drop's own version. The version before it was tried first, and left the row in its segment: a dropped table gets a checkpoint at the drop, and the log is trimmed only up to a checkpoint that covers no version after the oldest.

**Test.** `a_time_at_which_the_table_lay_dropped_holds_up_no_erasure`.

**Cost.** For such a time, a vacuum opens the version of each later drop that was undone.
