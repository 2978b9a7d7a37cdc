# One vacuum under a fast clock shut a folder's tables until that date

**Showed.** After a vacuum a month ahead, every write was refused for a month.

**Cause.** The fence was a month ahead, and no stamp was ever raised to meet it.

**Fix.** Such a vacuum now rarely happens ([D36](D36-fast-clock-in-a-folder.md)). If it does, a process that reads a fence ahead of its clock takes the fence for the time, except in order to delete.

**Test.** `a_fence_that_was_chosen_while_every_clock_was_ahead_shuts_no_table`, `test_a_folder_takes_writes_after_a_fast_clock_that_was_trusted`.

**Cost.** Until that date such a process dates its commits ahead in every table, and their history stays that much longer. A process that had not yet read the fence has one write refused.

**Tried.** At first a fence counted only if it was 2 s past the last one heard. One vacuum fences its tables milliseconds apart, so the second table stayed shut about half the time.
