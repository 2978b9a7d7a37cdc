# Row groups that waited for their file filled the catalog

**Found by** an independent test of [the budget for uploads](../decoding-within-a-budget.md), run by a model.

**Showed.** A file of 1,194 bytes, with 600 rows in which four columns repeated 3.5 MiB, ended a catalog that had `--memory-limit 512MB` and could take 4 GiB. With 50 rows it took 1.0 GB, and with 200 it took 2.2.

**Cause.** The budget covers decoding, and the memory went in writing. An encoded row group waits until its file is full, and counts for the length of its pages. But Parquet's writer leaves a compressed dictionary in a buffer as long as the dictionary was. It also keeps the whole of a greatest value that it cannot shorten, as when that begins with 64 bytes of 0xFF.

**Fix.** Each page is copied to a buffer of its own length. A chunk with an end of over 1,024 bytes is given no ends. The catalog then took 505 MB for 200 rows, and 523 for 600.

**Test.** `test_rows_that_wait_for_their_file_keep_nothing_long`.

**Cost.** Every write copies its compressed pages once more, which was not timed. No read skips a file or a row group by a column that has such a value.
