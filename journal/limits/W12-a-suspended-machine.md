# A machine that had been suspended dated things early, for up to an hour

It now learns the time from its first reply, and no retention, grace or pin is shortened: see [D14](../bugs/D14-lifetimes-end-early.md), and `test_a_machine_that_was_suspended_learns_the_time_from_any_reply`.

**One commit can still be dated early,** if its segment is the very first request on waking. Nearly always an upload comes first.

**No fix is possible** for that one. A machine whose clocks all stood still sees nothing of its sleep until a reply comes. It could ask the store before each segment, but may as well be suspended just after that.
That is a commit which was dated and then stalled, as in [A6](../bugs/A6-past-time-changes.md): a time that has been closed keeps it out, and retention runs from its landing.
