# Staged rows are committed twice by a transaction that changes them

**Showed.** A transaction that committed staged rows and deleted one of them could be repeated, and doubled the rest.

**Cause.** A file with dead rows is written again under a new name, so the log never saw the staged one.

**Fix.** The change lists such files as `spent`. The table remembers each under a twin of its name, so that cleanup still takes the file, and refuses a change that adds or spends it again.

**Test.** `python/tests/test_repeats.py`.

**Cost.** A new field of the format, and a name in the table's state until the grace period is over.
