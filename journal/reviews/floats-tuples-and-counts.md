# The fixes for floats in decimals, tuples, a restore's counts and the maintainer's health

**Found, and fixed.** [The fix for floats](../bugs/float-in-a-decimal-column.md) left SQL out, so one float named two keys: that of `INSERT` or `MERGE`, and that of an upsert, a delete or `get`. They had agreed before.
That second fix changed casts as well, and the rounding of long ties. Both are DuckDB's again: only storing has the new digits.

**Held.**
- 4,500 floats of 16, 32 and 64 bits, old against new; zeros, NaNs, dictionaries, runs, slices and nested values. Nothing that fits was newly refused.
- After the second fix, 1,500 floats cast in SQL: each that `append` takes has the same digits in both, and each short decimal is as it was. So are the answers of about 120 casts and statements, of nested values too.
- 407 conditions on tuples of mixed types, in filters, results, joins, groups and subqueries, against the same comparison spelt member by member. Another 28 were refused, for a float that meets a decimal.
  DuckDB's own tuples are no oracle there: it holds `(-0.10, true)` equal to `(0, true)` if that zero is read from a column of integers.
- 373 restores in random histories with upserts, overwrites, transactions and compactions. Each count was that of a scan.
- Each of the four fixes has a test that fails without it. No older test was weakened.

**Left as it was.** A float of 32 bits is widened first, so 499.8 is 499.7999877930 with ten places. `append` refuses `-0.0` for a decimal. `arrow_cast` is still Arrow's cast.

**After casts were restored.** 24,000 floats of 32 and 64 bits in eight decimal types, ties among them, and some 130 statements with nested values, NaNs, infinities and nulls, against the code before these fixes.
Every cast is as it was, and every cast of a double is DuckDB's. What is stored changed only where the new digits give the float back, and is what `append` stores. Nothing was newly refused.
Two things are as they were. DuckDB rounds a `REAL`'s product to 32 bits, so its cast of 6636886.5 to two places is 6636886.40, and ours 6636886.50. A dictionary of floats that `arrow_cast` has made is stored with Arrow's digits.

**A second look at storing.** 2,313 inserts, updates, merges and calls of `update`, into decimals that are plain, required, keys, partitions or nested, gave the same rows or the same error as before these fixes.
Where DuckDB answers too, it differs only as documented. 578 races of two writes on a decimal key ended as before.
One thing had got worse: a long float that was stored uncast was not found by its cast. So [casts have the new digits again](../bugs/float-in-a-decimal-column.md).
Until then, all of 21,000 casts of a `REAL` were DuckDB's cast of the same value as a `DOUBLE`. That is the true value, but for the last digits of a very long decimal.

**A look at those casts.** About 1,500 floats in six decimal types named one key through `append`, casts, inserts, updates, merges, `get` and conditions. 6,099 ties and short decimals were as before, and DuckDB's.
Of about 330 statements with NaN, infinity, floats out of range and nested values, none is newly refused or has another answer.
As before, `arrow_cast` and a decimal of over 38 digits have made-up digits. And a cast of `{'a': v, 'b': l}` can run before the query's `WHERE`, and so fail at a NaN in a row that it leaves out.

**Not tried.** A restore's counts beside racing writes.
