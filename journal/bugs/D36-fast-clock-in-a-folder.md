# In a folder, one vacuum under a fast clock expired history and pins

**Open.** Only if the clock leaps far ahead twice, when the lesser leap is believed, or stays wrong for a week: `test_nor_does_a_fast_clock_end_anything_after_another_leap` is expected to fail.

**Showed.** With the clock a month ahead, one `vacuum` deleted every old version, released every pin and purged dropped tables.

**Cause.** Cleanup waits for two witnesses, but a folder's files are dated by the machine's own clock.

**Fix.** The machine's uptime is the second witness (`crates/bucket/src/leaps.rs`). Cleanup discounts the newest forward leap for a week, and does nothing for an hour after a lone large one, so that it does not date the log ahead. Writes go by the wall clock as before: a virtual machine that was paused leaps too, and must not be shut out.
The lake also notes when it last saw the machine. After a restart, the time since then counts as a leap, so a clock that is wrong from the start ends nothing either.
That made any night with the machine off a second leap, which vouched for the first. So the greatest leap of the last week now stays in doubt too.

**Test.** `test_vacuums_of_a_folder_under_a_fast_clock_end_nothing`, `test_nor_does_a_clock_that_is_fast_from_the_machines_start`, `test_a_restart_does_not_vouch_for_a_clock_that_had_leapt`, and the unit tests of `leaps.rs`.

**Cost.** One small file, read with each reading of the clock and written once an hour. After a true leap, or a restart, cleanup is late by that much for a week, or until the next one is a week later.
The first vacuum after a restart does nothing if the lake had not seen the machine for 15 minutes, and says so, [but not twice in a row](vacuum-after-every-restart.md). Deleting `lake/probes/starts` vouches for the clock. Systems other than Linux have no such witness.

**No fix is possible** for the rest. Take a machine that runs a vacuum, is paused or switched off for a month, runs another, and so on. Take another whose clock is set a month ahead between vacuums.
The wall clock, the uptime, the name of the start and every file's date are the same in both, and a folder has no other source of time. So whatever is written is the same too.
In the first, [erasure](../../SECURITY.md#erasure) demands that old rows go, and in the second retention demands that they stay. Any rule must believe some leap in the end, or a laptop would never delete anything.
This one believes the lesser of two, and any after a week. The same holds of one long stop and a clock that stays wrong.
