# A repaired lake overwrote its backup once writers had taken turns

**Found by** an independent test of repairs and backups, run by a model.

**Showed.** After the repair of a gap at the backup's end, `backup` was refused. After 300 commits by two writers and a vacuum it exited with 0, and dropped the only copy of the lost commit.

**Cause.** A filler has its parent's time. With no pause before it, its sample ranked below every other change of writer, and the floor had no room for it.

**Fix.** The sample of a segment that may be a repair's is always kept, in the floor or beside it.

**Test.** `a_repaired_gap_is_refused_however_many_writers_take_turns_after_it`.

**Cost.** One sample for each segment that a repair adds.
