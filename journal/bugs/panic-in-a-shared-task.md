# A panic in a shared task failed every later caller

**Found by** a review of the design, run by a model.

**Showed.** After one panic, every later call for the same key was told that the relay was stopping. A table's subscribers were told for ever that there was no news.

**Cause.** Each task cleared its own entry as its last step, which a panic or a cancellation skips.

**Fix.** A guard clears the entry however the task ends: in `sharing.rs`, in feeds, in the places for closing a time, and in rereading the roster. A call on a feed that has ended is refused. A panic while a pass is written, or while a console checks its lake, becomes an ordinary failure. The other spawned tasks were read, and either report through their handles or leave nobody waiting.

**Test.** `a_panic_fails_those_who_wait_and_nobody_later`, `work_that_is_cancelled_with_its_runtime_is_not_joined` and `a_subscriber_gets_every_commit_after_its_relays_reads_have_panicked`. The other four places have no test of their own.

**Cost.** None was measured.
