# Vacuum passed over a table whose log was lost, and trimmed the verdicts that it might need

**Showed.** With a table's folder missing, as in a restore that is half done, `vacuum` reported no error and trimmed the lake log. A saved transaction that the table had yet to note would count as aborted once the folder was back.

**Cause.** An empty log was taken for a table that had been purged, with no verdicts left to note.

**Fix.** An empty log of a table that the lake knows is damage. Vacuum says so, and the lake log is not trimmed until the table is mended or dropped.

**Test.** `the_lake_keeps_the_verdicts_of_a_table_whose_log_is_lost`, `test_a_drop_leaves_a_sound_lake`.

**Cost.** None for a sound lake.
