# `RANGE 6 PRECEDING` on dates meant six months

**Showed.** A weekly window took in half a year. Hours were lost on a date, and a NaN or a narrow type could move a frame's
ends.

**Cause.** DataFusion reads the offset as an interval, whose default unit is the month, and computes in the type of the value
that is ordered by.

**Fix.** A number counts days on a date, and is refused on a timestamp. The value is first cast to a type with room for the
offset (`language/times.rs`).

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `frame_reaches` and `passed_over`. The fuzzer's `Corner` ways
cover the class against DuckDB.

**Cost.** An interval without a unit is refused in a frame.
