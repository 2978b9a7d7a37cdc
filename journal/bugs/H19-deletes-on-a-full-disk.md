# Deletes freed nothing on a full disk

**Showed.** Two fifths of a full store were deleted, and puts got 507 for good.

**Cause.** Space was freed only if there was room to move the live values out of all stale files at once, as the engine does. Files that were less than a quarter dead were never freed.

**Fix.** The engine moves nothing by itself. Files with no live value go first, which takes no room. Then a compaction filter empties as many of the others as fit, the emptiest first, and so on with the room that this gains. On a full disk, a file that is a hundredth dead is worth it.

**Test.** `deleted_values_are_freed_with_no_room_for_the_live_ones`.

**Cost.** Value files have 16 MiB at most, not 64. Each step merges the shard's keys twice, and needs room for that. We decode the engine's pointers ourselves.
