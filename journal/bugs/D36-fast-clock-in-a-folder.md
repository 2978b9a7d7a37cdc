# In a folder, one vacuum under a fast clock expired history and pins

**Showed.** With the clock a month ahead, one `vacuum` deleted every old version, released every pin and purged dropped tables.

**Cause.** Cleanup waits for two witnesses, but a folder's files are dated by the machine's own clock.

**Fix.** The machine's uptime is the second witness (`crates/bucket/src/leaps.rs`). Leaps and stops add up, and nothing expires by them until the user says that the clock is right.
Over 15 minutes, vacuum makes a dry run by the doubtful clock, and fails if a version, pin, upload or dropped table would go (`crates/cleanup/src/leaps.rs`).
Otherwise it succeeds and writes no record, since that would date the log ahead for good. Commits go by the wall clock as before.

**Test.** `test_a_second_leap_does_not_vouch_for_the_first`, `test_a_leap_ends_no_lifetime_until_the_clock_is_trusted`, their neighbours, and the unit tests of `leaps.rs`.

**Cost.** One small file, read with each reading of the clock. A machine that is often off erases nothing until someone answers, or sets `LEDGERLINE_TRUST_CLOCK=1`. Old metadata waits too.

**Tried.** 0.1.0 believed the lesser of two leaps, and any after a week. But a machine that is off for a month between vacuums leaves the same traces as one whose clock is set a month ahead, so any such rule expires something early.
I also weighed cleaning on by the clock less its leaps. That is never early, but a laptop would fall ever further behind with nobody told, and the records would carry the doubtful date.
