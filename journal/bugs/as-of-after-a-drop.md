# `--as-of` found no table after a drop or a rename

**Showed.** `scan t --as-of TIME`, `describe` and `restore` said that there was no table `t`, where SQL gave its rows.

**Cause.** The command opened the table by today's name before it looked at the time.

**Fix.** If no table has the name today, it takes a snapshot of that name at that time.

**Test.** `python/tests/cli/test_past_names.py`.

**Cost.** None.
