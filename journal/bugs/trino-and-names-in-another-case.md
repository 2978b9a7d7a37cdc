# Trino read one column for another whose name differed only in case

**Showed.** A struct `{a: 1, A: 2}` was read as `{a: 1, A: 1}`. Two such columns it refuses, but once `A` had been renamed to `b`, `WHERE b = 2` found nothing, and once `a` had been dropped, `A` had its values.
A sibling of [DuckDB's](members-that-differ-in-case.md).

**Cause.** Trino finds a file's column by its id, and then reads the first that has the same name in lower case.

**Fix.** Engines are shown [a copy](../../spec/catalog.md#copies) of a file that has two such names side by side. In the copy they are named apart, and keep their ids.

**Test.** `test_no_file_that_engines_are_shown_has_two_names_in_different_cases`, and with Trino `test_names_that_differ_only_in_case_keep_their_values`.

**Cost.** While a table has two such names, each of its files is copied for any engine. That doubles their storage, and a load waits for it. Native reads and writes pay nothing.

**Tried.** Refusing Trino alone, as DuckDB is: its loads look like Spark's.
