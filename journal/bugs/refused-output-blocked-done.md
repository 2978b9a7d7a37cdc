# A refused first transaction blocked every later `done()`

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** After `done(transaction)` was refused by a table that is compatible with 0.1, a plain `done()` was refused too.

**Cause.** The record went on naming a table that can hold no offsets.

**Fix.** A table is named only once it is seen to allow offsets and to have room for the place.

**Test.** `a_table_that_cannot_hold_a_place_does_not_become_its_output`.

**Cost.** None beyond the read that precedes the claim.
