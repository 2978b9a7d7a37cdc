# Beside a relay, a full compaction left a dropped column's values

**Found by** an independent test of commits and upkeep, run by a model.

**Showed.** A handle that had compacted before reported an empty run, and the values stayed in live files.

**Cause.** A run leaves the files that came after it began. It told those by the last head that the handle had read from the log itself, which reads through a relay never refresh.

**Fix.** It goes by the head that its view came from, and reads the log if that is short of the view's checkpoint.

**Test.** `test_a_full_compaction_rewrites_every_file_with_a_dropped_column`.
