# One NaN or outlier spoilt every later moving sum, average or deviation

**Showed.** A sum over two rows stayed NaN, or lost its small terms, long after the bad value had left the frame.

**Cause.** DataFusion subtracts a row that leaves the frame from a running total.

**Fix.** Nothing is subtracted: the frame is a queue of partial totals (`sql/src/moving.rs`), for every sum, average,
variance, covariance, correlation and regression of floats.

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `moving_aggregate`. The fuzzer's `Corner` ways cover the class
against DuckDB.

**Cost.** Still constant time for each row, but more of it, and memory for a state of each row in the frame.
