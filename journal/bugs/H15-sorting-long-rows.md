# A sorted table with long rows could not be compacted

**Showed.** With `sort-by` and rows of 150 kB, every compaction failed with "Resources exhausted".

**Cause.** DataFusion's sorter spills and merges in batches of a fixed number of rows, and 4,096 such rows are more than its memory.

**Fix.** Compaction has [a sort of its own](../small-core.md#the-sort), which measures every row and key and fills each batch by bytes. A guess from the first rows or from the average would fail where long rows come last, or sort together.
The first fix kept DataFusion's sorter, and started again with shorter batches. It needed more for three rows of 200 MB, and more again for 600 lists of 100,000 small numbers.

**Test.** `long_rows_are_sorted_in_little_memory`, `so_are_rows_that_would_each_fill_half_of_it`, `so_are_rows_whose_length_is_within_a_list`, `so_are_rows_that_are_sorted_by_a_long_list_of_small_values`.

**Cost.** A sort that shares its memory starts again, once, if a row takes over a sixteenth of its share. A sort takes room for a few of its longest rows, even if that is more than 512 MiB.
