# `extract` gave null, `to_timestamp` gave 2262, and `= ANY` forgot nulls

**Showed.** The microseconds of an hour were null, 9999 became 2262, and `NOT (kg = ANY([10, NULL]))` was true.

**Cause.** DataFusion counts in 32 bits, saturates in nanoseconds, and searches a list or looks at its ends.

**Fix.** The first two are checked arithmetic in 64 bits (`language/times.rs`). `ANY` and `ALL` of a list compare with each
item, in three values (`language/quantified.rs`).

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `whole_range` and `takes_the_rows`.

**Cost.** `extract` from a duration gives a `BIGINT`, and `to_timestamp` of a number has microseconds.
