# A copy that went by whole rows doubled them, over a drop of a column and its restore

**Showed.** The changes of a range with both gave each row an `update_preimage` with a null where the copy still had the value. With no key to go by, the copy removed nothing, and then added the row again.
[The fix of restored columns](changes-missed-a-restored-column.md) caused that. A row that was deleted between the two had never matched either.

**Cause.** The restore told of values that came, but nothing had told of their going.

**Fix.** If the range's last version has a column, then a drop or a restore that takes it away updates the rows that have a value in it. Each side is read from its own version's files.

**Test.** `test_a_copy_that_goes_by_whole_rows_keeps_up_over_any_range`. `test_a_restore_updates_the_rows_whose_values_it_brings_back` had demanded the old rows that no copy has, and now demands the drop's updates before them.

**Cost.** Such a drop's changes may be twice as long as the table. In a range that ends without the column, it still has none.
