# A small file of long repeated text is read into gigabytes

**Showed.** A file of a few kilobytes was decoded to 4 GB in one batch.

**Cause.** Batches were sized by the length of the pages, which store a repeated value once.

**Fix.** `data/src/width.rs` goes by the size of the values, as the footer gives it, and by the longest in the dictionary. Scans, `verify` and the
command's local files all use it.

**Test.** `test_memory.py`: `long_repeated_text_is_read_in_short_batches`.

**Cost.** A dictionary is decoded twice if the file does not give its column's size, or if that is large.

**Lists.** A file of 2 KB whose few long lists lay among empty ones was still read a gigabyte at a time, and one whose single row held 4 GB ended the process.
If a column of lists may come to over 256 MiB in a row group, its longest row is now found first, at the cost of one more pass over its pages. A row of over 2 GiB is refused.
The tests are `lists_of_long_text_are_read_in_short_batches_though_most_are_empty` and `a_row_that_no_batch_can_hold_is_not_imported`.
