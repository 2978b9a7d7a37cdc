# A pin's name gave its old snapshot

**Found by** an independent test of pins under pauses, run by a model.

**Showed.** A pin's maker was paused, made the pin again, and died. After `unpin` and a new pin of that name, a reader that had seen the first still got its version.

**Cause.** Any table's pin was taken to vouch for the name, but a renewal moves the name before it releases the first pins.

**Fix.** A reader always looks the name up, beside its guess. `unpin` also releases the pins that were renewed.

**Test.** `test_a_pins_name_gives_what_it_holds_now`.

**Cost.** Each opening of a pin looks at the lake log, or asks a relay to. That adds requests and no round.
