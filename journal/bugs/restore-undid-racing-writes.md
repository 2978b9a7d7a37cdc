# A restore that copied undid the writes that raced it

**Showed.** An append, an upsert or a delete was saved while a restore [copied its files](restore-undid-an-erasure.md). The restore was saved too, and took that write away, even under serializable isolation.
[conflicts.md](../../spec/conflicts.md) promises that the append survives, and that the others refuse the restore. No release had this.

**Cause.** After copying, the restore took the latest version for its basis, so that no compaction should refuse it. That hid every other commit from the committer too.

**Fix.** It moves its basis only after judging the commits in between by the committer's own check, leaving out compactions and resolves. Its columns and its isolation are those of its first look.
It leaves the files of racing appends alone. Where a compaction has merged their rows with older ones, it copies them out, with their ids, and looks again. No rule of the committer changed.

**Test.** `a_restore_is_refused_by_the_writes_that_come_while_it_copies`, `appends_that_come_while_a_restore_copies_outlive_it`.
`a_restore_outlasts_the_erasures_and_changes_of_columns_that_come_while_it_copies` had demanded that it outlast another restore too, which now refuses it.

**Cost.** A restore that copies is refused by any change of rows in that time, and its copies are wasted: stop upserts and deletes first. It reads the commits of that time, so they must still be retained, even if its target is pinned.
After 16 rounds of copying appended rows it commits on the basis that it has, and a compaction may refuse it.

**Weighed.** To keep the first basis is simpler, but a table with a stream and a maintainer could then never be restored. To revive the appended files needs no copy, but cleanup keeps only the target's files for a restore.
