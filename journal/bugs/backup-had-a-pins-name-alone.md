# A backup had a pin's name without the pin

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** One relay's clock was a second fast, and a pin was made during a round. After a takeover, a vacuum deleted the pinned rows.

**Cause.** The cut took a table's pin by its time, which was later than that of its name.

**Fix.** The cut takes every pin that its lake log names.

**Test.** `a_round_that_has_the_name_of_a_pin_has_the_pin`.
