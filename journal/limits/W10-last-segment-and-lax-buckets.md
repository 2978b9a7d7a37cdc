# `verify` could not tell that the last segment was lost, and a bucket that is nearly always right is not detected

**The last segment: fixed.** With it removed, `verify` passed and its version was given again. Now [a bookmark](../bugs/D28-lost-segments.md) shows the loss to `verify`, readers and writers (`test_the_last_segment_of_a_table_is_lost`).
If the bookmark and its witness go too, the bucket is byte for byte what it was before that commit, and nothing can tell.

**A bucket that honours put-if-absent nearly always: no fix is possible beforehand.** Take a sound bucket, and one that will ignore the condition once, on a later request. They answer every test alike, and the first must be accepted.
Nor can a writer guard against it afterwards: however often it reads its segment back, the bad put may land after its last look. Agreement among writers who may die needs one operation that is atomic.

Afterwards the damage does show. A segment that was overwritten is not the parent that the next one names, so every replay of it gives `CorruptError`. If it was the last, the bookmark names another, until the overwriter has written its own.
