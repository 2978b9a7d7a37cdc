# A read of the past could change, go by today's name, or expire after many renames

**A commit under way** no longer changes a past time for any reader. One that cannot have the time closed [is refused](../bugs/A6-past-time-changes.md).

**Many renames** no longer expire a retained time: see [B2](../bugs/B2-many-renames.md), and `names_are_remembered_for_the_longest_retention_however_many_there_are`.

**A version number still goes by today's name.** After `a` and `b` are swapped, `lake.table("a").scan(version=1)` reads the table that is now `a`. A handle that was opened before keeps its own table, and a time or a pin gives the rows of before.

**No fix is possible.** Both tables have a version 1, and each may have been called `a` when it was the latest. One caller noted "`a`, version 1" before the swap, and wants the first. Another has just read it in the history of today's `a`, and wants the second.
They make the same call. Only the caller can say more, and can: with a handle, a time or a pin.
