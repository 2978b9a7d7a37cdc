# The average of durations wrapped around

**Showed.** The average of 40,000 trips of three days, in nanoseconds, was negative.

**Cause.** DataFusion adds them up in 64 bits.

**Fix.** An aggregate of our own adds up in 128 (`sql/src/mean.rs`).

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `average_of_durations`.

**Cost.** It keeps an accumulator for each group, which is slower with very many groups.
