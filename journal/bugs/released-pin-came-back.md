# A released pin came back

**Found by** an independent test of pins under pauses, run by a model.

**Showed.** `unpin` succeeded. The pin's paused maker woke, and the pin was there again for a whole lifetime.

**Cause.** A renewal was accepted if the name was free.

**Fix.** The committer accepts a renewal only in place of the pin that it renews.

**Test.** `test_a_released_pin_stays_released`.

**Cost.** A maker whose first pin has lapsed and been cleaned up gets an error.
