# A recursive `UNION` lost rows

**Showed.** `WITH RECURSIVE ... UNION` left out rows, and all that would have followed from them, if it met two such as `(2, NULL, 3)` and `(2, 3, NULL)`. A write stored that answer.

**Cause.** DataFusion numbers the distinct rows, and takes a row for new if its number is the highest so far. But a row that hashes like another is numbered after the rest of its batch. A null adds nothing to a hash.

**Fix.** DataFusion runs a `UNION ALL`, whose terms each let through only the first row of each number (`sql/src/recursive.rs`).

**Test.** `test_a_recursive_union_loses_no_row_after_two_that_hash_alike`.

**Cost.** The same work is done in another place. `EXPLAIN ANALYZE` does not measure that union.
