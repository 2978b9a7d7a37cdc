# `restore` and `commit` took files from a copy of the lake, and the table could not be read

**Showed.** A view or staged rows of a copy were accepted, and the saved version named files that only the copy had.

**Cause.** Only the table's id was compared, and a copy has the same ids.

**Fix.** A restore opens the version again in its own lake, and refuses if that is another commit. A commit of rows that another handle staged first fetches the last byte of each file.

**Test.** `python/tests/test_copies.py`.

**Cost.** One more read of the log for a restore to a view. One get for each file that another handle staged, 64 at a time.
