# A backup had a write without an earlier one

**Found by** an independent test of the core, run by a model.

**Showed.** One process wrote two tables, seconds apart, during a round. The backup had only the second write.

**Cause.** A part that landed after its abort took its table past the cut's time, and that time was not raised for the other tables.

**Fix.** The copier raises the time and stages again until no table passes it, up to eight times.

**Test.** `a_part_that_lands_after_its_abort_brings_no_write_without_an_earlier_one`.

**Cost.** Two requests a table for each further pass.
