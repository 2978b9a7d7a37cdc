# Deletes freed nothing on a full disk

**Open.** Only for a shard whose keys and objects of under 512 bytes take more than the reserve. On a full disk, deletes free nothing there until the operator makes room.

**Showed.** Two fifths of a full store were deleted, and puts got 507 for good.

**Cause.** Space was freed only if there was room to move the live values out of all stale files at once, as the engine does. Files that were less than a quarter dead were never freed.

**Fix.** The engine moves nothing by itself. Files with no live value go first, which takes no room. Then a compaction filter empties as many of the others as fit, the emptiest first, and so on with the room that this gains. On a full disk, a file that is a hundredth dead is worth it.

**Test.** `deleted_values_are_freed_with_no_room_for_the_live_ones`. `values_that_lie_among_their_keys_are_freed_with_no_room_for_the_live_ones` shows the open case, and is expected to fail.

**Cost.** Value files have 16 MiB at most, not 64. Each step merges the shard's keys twice, and needs room for that. We decode the engine's pointers ourselves.

**Tried.** Merging a few tables of keys at a time. That takes a compaction strategy of our own, and the engine (lsm-tree 3.1) keeps private the types that one must name.
