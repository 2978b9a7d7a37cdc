# The retained past could not be read after 1,024 renames

**Showed.** After 1,030 renames a snapshot at an earlier time raised `ExpiredError`, though all its versions were retained.

**Cause.** Replay forgot old names by their count.

**Fix.** Replay forgets none. A full sweep has the lake forget those from before the longest retention of any table, and a day.

**Test.** `names_are_remembered_for_the_longest_retention_however_many_there_are`.

**Cost.** A new kind of record. The lake's root holds every rename and drop of that span, at about 70 bytes each. With over 1,024, a full sweep reads each table's head once more.
