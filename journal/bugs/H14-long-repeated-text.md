# A small file of long repeated text is read into gigabytes

**Showed.** A file of a few kilobytes was decoded to 4 GB in one batch.

**Cause.** Batches were sized by the length of the pages, which store a repeated value once.

**Fix.** `data/src/width.rs` goes by the size of the values, as the footer gives it, and by the longest in the dictionary. Scans, `verify` and the
command's local files all use it.

**Test.** `test_memory.py`: `long_repeated_text_is_read_in_short_batches`.

**Cost.** A dictionary is decoded twice if the file does not give its column's size, or if that is large.
