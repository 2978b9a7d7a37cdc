# A condition on one zero was put to the other

**Found by** a model that tried other projects' bug reports on this one.

**Showed.** `-0.0` joined `0.0`, but lost its match under `WHERE degrees::TEXT LIKE '-%'`.

**Cause.** DataFusion copies a condition on a join's key to the other side, and moves one on a group's key below the grouping, as if equal values were the same.

**Fix.** A condition that does anything with a float but compare it is not copied, and stays above a grouping, a `DISTINCT` or a window.

**Test.** `sql/test_equal_values.py`, and the fuzzer's `alike_query`.

**Cost.** Such a condition prunes only its own side of the join.
