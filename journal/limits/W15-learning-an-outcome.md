# Sometimes a call's outcome cannot be learnt

| | Now |
|---|---|
| A write that Ctrl-C interrupts | [It gives an id](../bugs/B7-ctrl-c-leaves-no-id.md) for `resolve`. Two ways in which that misled are fixed: [a rename](../bugs/saved-rename-called-unsaved.md), and [an earlier try](../bugs/ctrl-c-gave-a-withdrawn-id.md) |
| A SQL script | It is several commits, unless it is within `BEGIN` and `COMMIT`. [Its error](../bugs/A2-script-errors.md) says at which statement it stopped, with that one's id if its outcome is unknown. After Ctrl-C, `commit_ids` has each |
| `unpin` | It raises `IndeterminateError`, also by way of `resolve` after Ctrl-C. Calling it again settles it: the pin is gone once that returns, or raises `NotFoundError` |
| `resolve`, long afterwards | It answers for the table's retention, and then raises `IndeterminateError`. It never guesses |

**The horizon is the meaning of retention.** Take two lakes that differ only in whether one commit was saved, where a later overwrite replaced its rows. Once history has expired, they could be told apart only by a record of every
commit that was ever made, kept for ever: at 300 a second, over nine thousand million a year. Not keeping that is what the user asks for by setting a retention, and a longer one moves the horizon with it.
A named writer's last batch is remembered for good, so a job that needs no horizon has a way.

`testing/scenarios/tests/scenarios/outcomes.rs` runs both sides of the horizon.

**A retention that is shorter than the grace** ends the answers before the grace does, once the same handle has committed again (`test_resolve_answers_for_the_grace_period`). A log remembers only each client's last request. To remember all for the grace would put a million outcomes an hour in the state of a table with 300 commits a second. To keep the segments instead would keep erased values past the retention.
