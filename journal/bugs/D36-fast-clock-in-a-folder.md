# In a folder, one vacuum under a fast clock expired history and pins

**Open.** Only after a restart under the wrong clock, or a second leap: `test_nor_does_a_fast_clock_end_anything_after` is expected to fail.

**Showed.** With the clock a month ahead, one `vacuum` deleted every old version, released every pin and purged dropped tables.

**Cause.** Cleanup waits for two witnesses, but a folder's files are dated by the machine's own clock.

**Fix.** The machine's uptime is the second witness (`crates/bucket/src/leaps.rs`). Cleanup discounts the newest forward leap for a week, and does nothing for an hour after a lone large one, so that it does not date the log ahead. Writes go by the wall clock as before: a virtual machine that was paused leaps too, and must not be shut out.

**Test.** `test_vacuums_of_a_folder_under_a_fast_clock_end_nothing`, and the unit tests of `leaps.rs`.

**Cost.** One small file, read with each reading of the clock. After a true leap cleanup is late by that much for a week. Nothing can tell a clock that is wrong from the machine's start from a machine that was switched off, so that case remains, as do a second forward leap and systems other than Linux.
