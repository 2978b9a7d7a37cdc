# SQL and the command rounded for a column that had been widened

**Found by** an independent test of writes beside changes of columns, run by a model.

**Showed.** 19.99 was stored in a `DOUBLE` as 19.98999977.

**Cause.** They cast to `float32` themselves, so the core saw no rounding and put none in the write's premise.

**Fix.** They mark such columns. The premise then names them, and marked rows are not written by a wider definition. A lone insert is planned again.

**Test.** `test_a_write_that_a_widening_overtakes_is_not_rounded`.

**Cost.** The command gets a conflict in that race, and must be run again.
