# `x IN (VALUES (7), (9))` was refused with a planner's error

**Showed.** "Optimizer rule 'decorrelate_predicate_subquery' failed", for any list of more than one row.

**Cause.** DataFusion takes a list's cells for the subquery's columns.

**Fix.** A subquery that is a bare list selects from that list (`sql/src/values.rs`).

**Test.** `python/tests/test_named_keys.py`, with `-k VALUES`.

**Cost.** None.
