# `regr_avgx` of an infinity was NaN, and a constant correlated with anything

**Showed.** The mean of minus infinity and 1 was NaN. Among its siblings: `corr` of the constant 0.1 and a row's number was -0.21, its `stddev` was not 0,
`var_pop` of 1e308 twice was NaN, `corr` with a NaN was null, and `regr_r2` of a level line was null and not 1.

**Cause.** DataFusion moves a running mean by each value's distance from it, which is no number once the mean is infinite. It joins the means of two parts
by weighting each, which rounds even if they are equal.

**Fix.** One accumulator of our own serves all fifteen (`sql/src/moments.rs`). With `DISTINCT`, the variances are still DataFusion's.

**Test.** `test_sql_functions.py`, with `-k` of `no_deviation` and `statistics`, and `test_the_mean_of_a_regression_keeps_an_infinity`.

**Cost.** A variance keeps 64 bytes for each group, and not 24.
