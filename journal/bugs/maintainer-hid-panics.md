# A maintainer hid the panics of its chores

**Found by** an independent review of the code, run by a model.

**Showed.** A chore that panicked was started again, and `failures` did not rise.

**Cause.** The results of the tasks of logs, resolves and index builds were thrown away.

**Fix.** A panic in a chore is a failure like any other: counted, reported, and tried again after a pause. One between visits is counted and logged.

**Test.** `a_visit_that_panics_is_a_failure_and_is_tried_again`.

**Cost.** None.
