# An unpin that release 0.1.0 refuses releases some tables

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** Release 0.1.0 failed to unpin a pin of two tables, of which it could write one. The pin stayed listed, and a vacuum deleted that table's pinned rows.

**Cause.** An unpin releases each table and then forgets the name. That release does not first check that it can write them all.

**Not fixed.** That program cannot be changed. Cleanup could spare a released pin while its name stands, but that release's own vacuum would not, and the log refuses to pin an expired version again. Neither was built. Finish the unpin with this release.

**Test.** `a_pin_that_is_still_listed_after_half_an_unpin_can_be_read` is expected to fail.
