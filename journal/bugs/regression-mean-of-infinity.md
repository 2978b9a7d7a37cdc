# `regr_avgx` and `regr_avgy` of an infinity and a number are NaN

**Open.** No fix was tried. `avg` gives the right answer.

**Showed.** The mean of minus infinity and 1 was NaN, where DuckDB gives minus infinity.

**Cause.** DataFusion moves a running mean by each value's distance from it, which is no number once the mean is infinite.

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `mean_of_a_regression`. It is expected to fail.
