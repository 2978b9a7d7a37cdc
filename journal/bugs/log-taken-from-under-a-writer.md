# In a folder, a writer went on with a table whose log had been taken away

**Showed.** After `rm -r tables/*`, or a rollback in place, a live handle acknowledged more commits. Nobody else could read them.

**Cause.** A handle knew only its lake's own folders. The next position of a log that is gone is free.

**Fix.** A folder takes no segment unless the one before is there, or a floor covers that (`folder/gaps.rs`). A cloud bucket has no mount points, and is not checked: objects deleted there by hand show as corruption to the next reader.

**Test.** `a_log_that_was_taken_away_is_not_continued_unless_cleanup_did_that`.

**Cost.** A few system calls for each commit.
