# A lost delete came back after `repair`, and killed a new row

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** A delete went through the inbox, and its segment was lost. After a repair and further writes, a row that had been appended since was gone.

**Cause.** The inbox's cursors went back with the log, so the next leader took the post again. Its row ids were by then another row's.

**Fix.** A repair empties the inbox before the log goes on.

**Test.** `no_post_is_taken_again_after_the_segment_that_took_it_is_lost`.

**Cost.** About 1,000 requests for each log that has lost segments.
