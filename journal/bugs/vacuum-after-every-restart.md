# In a folder, a vacuum that ran only after restarts never did anything

**Showed.** A machine that was started every ten minutes put off every vacuum. So did one that was restarted, or woken, before each monthly vacuum. From Python the vacuum returned zeros and said nothing.

**Cause.** [D36](D36-fast-clock-in-a-folder.md) takes a restart for a leap of the clock, and a vacuum waits an hour after a lone leap. Each short stop began that hour, and the week of doubt, anew. And a leap counted as lone once the last was a week old.

**Fix.** Short stops add to a leap without renewing it. The lake notes that a vacuum waited, and no later leap is waited for until one has run. The newest leap is still discounted, so nothing expires early.
Python warns as the command does. Each vacuum reads the note anew, so that deleting it has effect at once.

**Test.** `a_machine_that_is_started_every_ten_minutes_is_cleaned_up`, `a_vacuum_that_runs_only_after_restarts_never_waits_twice_in_a_row`, `test_a_vacuum_that_always_follows_a_leap_is_not_always_put_off` and `test_a_vacuum_that_doubts_the_clock_says_so_and_how_to_erase_at_once`.

**Cost.** In a folder, one more small read for each table of a vacuum. The note has new fields, and one in the old form counts as absent. A vacuum that does not wait dates its records by the clock that is in doubt, as any write does.
