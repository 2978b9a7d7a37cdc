# A poll that was interrupted just as it ended dropped its batch

**Found by** an independent test of the core, run by a model.

**Showed.** `poll` raised `KeyboardInterrupt`, and the next poll gave the batch after. The window was microseconds.

**Cause.** The native call had handed the batch over, and a signal's handler raised before Python returned it.

**Fix.** The batch goes into a list with no bytecode in between, and an exception puts it back for the next poll.

**Test.** `test_a_poll_that_is_interrupted_as_it_ends_skips_nothing`.

**Cost.** None.
