# In a folder, a vacuum that ran only after restarts never did anything

**Showed.** A machine that was started every ten minutes put off every vacuum. So did one that was restarted, or woken, before each monthly vacuum. From Python the vacuum returned zeros and said nothing.

**Cause.** [D36](D36-fast-clock-in-a-folder.md) takes a restart for a leap of the clock, and a vacuum waits an hour after a lone leap. Each short stop began that hour, and the week of doubt, anew. And a leap counted as lone once the last was a week old.

**Fix.** A vacuum no longer waits. If something is due, it fails and says how to trust the clock.

**Test.** `test_a_vacuum_that_doubts_the_clock_says_so_and_how_to_erase_at_once`.

**Cost.** In a folder, one more small read for each table of a vacuum.
