# One long text in a column of lists stopped the maintainer

**Found by** an independent test of [the budget for uploads](../decoding-within-a-budget.md), run by a model. No release had it.

**Showed.** One row had a list with a text of 200 kB, and another a list of 5,000 short ones. `append` took them, and a maintainer with 512 MB could then never compact the table: it weighed the file as 3.8 GiB. The catalog refused the same rows. Release 0.4.0 did both in 90 MB.

**Cause.** Each item counted as the longest text of the dictionary.

**Fix.** Where that guess is large, the longest row is measured, with the texts left in their pages. That takes some bytes for each item, so it is done only if the counts of items show that there is room. The pages that were fetched are weighed as a chunk of their own, so this also holds where only some of a chunk is read.

**Test.** `test_nor_does_it_stop_a_maintainer` and `test_one_long_text_does_not_count_for_every_item_of_a_list`. `test_a_list_whose_items_all_are_that_text_is_refused` is their control.

**Cost.** A server passes twice more over such a column.
