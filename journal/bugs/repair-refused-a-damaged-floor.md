# A repair refused a damaged floor

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** The manual said to run `repair` for a floor that `verify` names, and that failed unless the floor was missing.

**Cause.** It wrote a floor only where there was none.

**Fix.** A damaged floor is treated as a lost one.

**Test.** `test_a_repair_writes_a_damaged_floor_again`.
