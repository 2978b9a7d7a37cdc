# `-INTERVAL '1 day 2 hours'` was minus 22 hours

**Showed.** A delete by `seen < now() + -INTERVAL '1 day 2 hours'` took four hours of rows too many.

**Cause.** DataFusion writes the minus in front of the interval's text, where it reaches the first part alone.

**Fix.** The sign is given to each part before planning (`language/spans.rs`), so the interval is still a literal.

**Test.** `test_sql_functions.py`: `a_minus_reaches_every_part_of_an_interval`, `a_date_less_whole_days_stays_a_date`.

**Cost.** None.
