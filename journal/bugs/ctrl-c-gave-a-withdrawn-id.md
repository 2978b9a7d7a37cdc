# Ctrl-C could give the id of an earlier try, or say that an `unpin` had done nothing

**Showed.** A write that is refused may be sent again under a new id within one call. If the first had ended by being withdrawn, Ctrl-C during the second gave the first's id, for which `resolve` says "not saved". This was found by reading.
And Ctrl-C in `unpin` gave no id, which means that nothing was saved, though some tables may have been released.

**Cause.** An id was forgotten only when its refusal came in time. The steps of `unpin` have no ids.

**Fix.** An id is forgotten whenever it is known not to be saved. An interrupted `unpin` gives an id for which `resolve` raises `IndeterminateError` and says to call it again. The command exits with 11.

**Test.** `a_request_that_was_withdrawn_does_not_stand_for_the_one_that_is_sent_next` in `testing/scenarios/tests/scenarios/outcomes.rs`, and `test_ctrl_c_in_unpin_does_not_say_that_nothing_was_done`.

**Cost.** None.
