# A sorted table with long rows could not be compacted

**Showed.** With `sort-by` and rows of 150 kB, every compaction failed with "Resources exhausted".

**Cause.** DataFusion's sorter spills and merges in batches of a fixed number of rows, and 4,096 such rows are more than its memory.

**Fix.** Rows are measured on their way in. If the longest that could share a batch would take over a sixteenth of the memory, the sort starts again with shorter batches. A guess from the first rows or from the average would fail where long rows come last, or sort together.
If eight of the longest row do not fit, it also takes that much memory: three rows of 200 MB still failed without this.
Lists and structs that are sorted by are encoded first, as a column that the sorter counts: 600 lists of 100,000 small numbers failed too. Shorter batches alone did not mend that when the rows came from many files.

**Test.** `long_rows_are_sorted_in_little_memory`, `so_are_rows_that_would_each_fill_half_of_it`, `so_are_rows_whose_length_is_within_a_list`, `so_are_rows_that_are_sorted_by_a_long_list_of_small_values`.

**Cost.** A job with long rows reads some of its input again: a batch or two if all rows are alike, and at worst all of it about ten times. With rows of over 64 MiB a sort may take up to 16 times the longest, and not 512 MiB.
