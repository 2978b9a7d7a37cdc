# An upsert that kept old values was saved under a name that had been reused

**Showed.** In both runs of a black-box check, an upsert's value for `c` was saved in the column that had since become `a`, though the table had a new `c`. Release 0.1.0 does the same.

**Cause.** The log judges a file's names by the file's revision. An upsert that keeps old values writes its file again, at the latest revision. If a name was freed before that and reused after it, neither the writer nor the log saw both changes.

**Fix.** The log refuses a change by key with such a file if any name has been reused since it was written. The writer then checks the files as they were given, and tries again.

**Test.** `a_value_follows_a_name_that_is_freed_before_the_old_values_are_read_and_then_reused`.

**Cost.** One more try in that race. A write that gave `since`, or a transaction whose changes by key span a change of columns, may be refused instead. A committer of 0.1.0 lacks the rule.
