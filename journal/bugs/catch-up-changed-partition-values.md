# Catching up changed a Hive partition's values

**Found by** an independent test of moving in, run by a model.

**Showed.** `store=007` became 7 if `store=7` had been adopted first, a time was cut to its day, and `1.005` became 1.01 in a stated decimal. DuckDB's `n=NULL` turned a column of numbers into text.

**Cause.** Only the first guess checked that a value is spelt the same again. Later ones went through Arrow's lenient cast.

**Fix.** If a partition's type is what its earlier folders suggest, a value that it would spell otherwise is refused, unless the caller states the type. No type may round a value. `NULL` among numbers or dates is refused.

**Test.** `test_catching_up_changes_no_partitions_value`, and the two after it.
