# The check failed when an engine loaded a pin that had just lapsed

**Showed.** One short run of `meddling` in twenty-four broke `sound`, with seed 443894. The pin had lapsed 1.3 s before the load began, so the catalog's answer was right.

**Cause.** The catalog answers 400 for all that has expired, and the check knew only the words for a version.

**Fix.** It knows those for a pin too. `kept` then fails the run if the pin was still in force, as it does for every other reader.

**Test.** `test_an_engine_is_told_of_a_lapsed_pin_as_of_any_other_expiry`, and the doctored record "a pin expires".

**Cost.** None.
