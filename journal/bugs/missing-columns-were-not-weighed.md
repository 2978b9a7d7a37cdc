# The nulls of a column that an upload lacked were not weighed

**Found by** an independent test of [the budget for uploads](../decoding-within-a-budget.md), run by a model.

**Showed.** A file of 337 bytes had 70,000 rows, and lacked a column of the type `fixed[100000]`. The catalog asked for 6.5 GB at once.

**Cause.** Only the file's own pages were weighed, and a null takes as much of a batch as any value of a fixed length.

**Fix.** A server takes a row to weigh at least what the table's columns do when all are null.

**Test.** `test_the_nulls_of_a_column_that_a_file_lacks_are_weighed`.

**Left.** A member that the items of a list lack is still not weighed: `test_so_are_those_of_a_member_that_the_items_of_a_list_lack` is expected to fail.
