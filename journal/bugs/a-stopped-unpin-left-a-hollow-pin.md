# An unpin that was stopped left a pin listed without its rows

**Found by** a review of the upgrade, and shown by an independent test of the core, run by a model.

**Showed.** The pin stayed listed, a vacuum took its rows, and a read of it raised `ExpiredError`.

**Cause.** `unpin` released the tables first and the name last.

**Fix.** The name goes first. Cleanup already releases the pins that have none.

**Test.** `test_a_pin_that_is_still_listed_after_a_failed_unpin_can_be_read`.

**Cost.** If it is stopped after the name, a second call finds no pin. The tables keep their versions until a vacuum, six hours or more after the pin was made.
