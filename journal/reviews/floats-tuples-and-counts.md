# The fixes for floats in decimals, tuples, a restore's counts and the maintainer's health

**Found, and fixed.** [The fix for floats](../bugs/float-in-a-decimal-column.md) left SQL out, so one float named two keys: that of `INSERT` or `MERGE`, and that of an upsert, a delete or `get`. They had agreed before.

**Held.**
- 4,500 floats of 16, 32 and 64 bits, old against new; zeros, NaNs, dictionaries, runs, slices and nested values. Nothing that fits was newly refused.
- After the second fix, 1,500 floats cast in SQL: each that `append` takes has the same digits in both, and each short decimal is as it was. So are the answers of about 120 casts and statements, of nested values too.
- 407 conditions on tuples of mixed types, in filters, results, joins, groups and subqueries, against the same comparison spelt member by member. Another 28 were refused, for a float that meets a decimal.
  DuckDB's own tuples are no oracle there: it holds `(-0.10, true)` equal to `(0, true)` if that zero is read from a column of integers.
- 373 restores in random histories with upserts, overwrites, transactions and compactions. Each count was that of a scan.
- Each of the four fixes has a test that fails without it. No older test was weakened.

**Left as it was.** A float of 32 bits is widened first, so 499.8 is 499.7999877930 with ten places. `append` refuses `-0.0` for a decimal. `arrow_cast` is still Arrow's cast.

**Not tried.** A restore's counts beside racing writes.
