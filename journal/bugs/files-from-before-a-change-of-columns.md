# Engines misread files from before a widening, or from before all of a struct's members

**Showed.** In a file from before its column was widened, PyIceberg's `a < 2**40` gave the nulls, and `x > 0.1` missed the `float32` nearest to 0.1, which is greater. It does so in its own tables too.
And once every member that a file had of a struct in a list or a map was dropped, DuckDB read the null structs as structs of nulls.

**Cause.** PyIceberg binds a filter to each file's types. DuckDB has no member left by which to tell a null. The catalog judged a file by its own form alone, and only once.

**Fix.** Engines are shown [a copy](../../spec/catalog.md#copies) of such a file. Files are judged again after a widening or the drop of a member, and so is an earlier copy.
A column of integers is left narrow if its bounds show no null and neither end of `int32`, as PyIceberg is wrong only at those.

**Test.** `test_pyiceberg_filters_a_widened_column_by_its_new_type`, `test_a_widening_copies_only_the_integers_that_pyiceberg_would_misjudge` and `test_a_struct_whose_members_are_all_new_keeps_its_nulls`.

**Cost.** It can be great. After a column is widened to `int64` or `float64`, the first load by any engine reads the footer of every older file, copies those that have floats in the column or may have a null, and waits for that. A nested field has every file copied. The copies double those files' storage until compaction replaces them.
An imported file with narrower numbers than such a column is copied too. Looking for a copy from an earlier revision reads its footer. Native reads and writes pay nothing.

**Tried.** Forgetting the earlier snapshots too, as after a restore of columns, made a Spark stream fail at a widening. They are kept, with the files that they had.
