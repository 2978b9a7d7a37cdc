# `ln(kg) > 3` held for a negative `kg`, and a statistic that overflowed was a number

**Showed.** A delete by that condition took rows with which DuckDB and PostgreSQL fail. This had been listed as a difference. `corr` of 1e200 and -1e200 with 1 and 2 was 0, and their variance infinity.

**Cause.** DataFusion gives NaN, which is greater than every number. Our own statistics divided by a sum of squares that had overflowed.

**Fix.** Logarithms and trigonometric functions fail outside their domains (`language/numbers.rs`). A statistic of finite numbers fails unless it is finite (`sql/src/moments.rs`).

**Test.** `test_sql_functions.py`: `a_function_fails_where_it_has_no_value`, `a_statistic_fails_on_overflow`.

**Cost.** As with a division by zero, a condition on one table is tested before a join, so a row that the join would drop can fail the statement.
