# A lake's first table needed the right to delete, and `settings()` failed for the longest retention

**Showed.** Without `DeleteObject`, the first `create_table` got a 403. With `retention=timedelta.max`, `settings()` raised `OverflowError`.

**Cause.** The test of racing writes failed if it could not delete its probes. The retention came back as a float, rounded up.

**Fix.** The probes may stay. The span is cut to the longest that Python has.

**Test.** `test_a_first_table_needs_no_right_to_delete`, and `test_a_table_that_is_kept_for_ever_has_settings`.

**Cost.** For such a writer, two seconds and four empty objects, once for each lake.
