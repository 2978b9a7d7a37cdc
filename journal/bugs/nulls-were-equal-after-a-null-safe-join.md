# Two nulls were equal after a null-safe join

**Found by** a model that tried other projects' bug reports on this one.

**Showed.** After a join by `IS NOT DISTINCT FROM`, an `=` between its sides held for two nulls. Through a view, a `DELETE` took three rows where one was right.

**Cause.** DataFusion marks a whole join as one in which nulls match, and later adds each `=` that reaches it to its keys.

**Fix.** A key that is added to such a join must also not be null. To leave the `=` in the filter would be right too, but a join on a few null-safe values would then compare nearly every pair.

**Test.** `sql/test_equal_values.py`, and the fuzzer's `alike_query`.

**Cost.** One test for null in each pair that matches.
