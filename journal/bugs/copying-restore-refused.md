# A restore that copied was refused for a reused name, and when it was repeated

**Showed.** A column was renamed and its name reused while a restore copied, and the restore was refused for "schema". And a named writer's repeat of a saved restore was told of a conflict, which says "not saved", if a delete came while it copied. No release had either.

**Cause.** [The fix for racing writes](restore-undid-racing-writes.md) gave the copies the revision of its first look. It also judged conflicts before the log could recognise a repeat.

**Fix.** The copies get the revision of its last look. A conflict is given only if the writer has not saved that batch.

**Test.** `a_restore_outlasts_the_erasures_and_changes_of_columns_that_come_while_it_copies`, `a_restore_that_was_saved_is_not_refused_when_it_is_repeated`.

**Cost.** A refused restore reads the head of the log once more.
