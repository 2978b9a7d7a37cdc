# Text that is not UTF-8 was saved, and then nothing could read the table

**Showed.** An append of Latin-1 text from pyarrow succeeded, and every later scan and compaction failed.

**Cause.** Arrays from other libraries arrive unchecked, and one of the table's own type went straight to Parquet.

**Fix.** `Conform`, which every write passes, checks a user's text at any depth. It also checks that decimals are within their precision, in imports too: Parquet kept only their low bytes.

**Test.** `python/tests/test_values_as_given.py`: `test_an_array_that_breaks_its_own_type_is_refused`.

**Cost.** One more pass over the text and decimals of each write. Not timed.
