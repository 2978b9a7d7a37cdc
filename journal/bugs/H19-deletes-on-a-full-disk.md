# Deletes freed nothing on a full disk

**Open.** Only while another program goes on taking whatever comes free, and so takes the room that [the ballast](../store-ballast.md) gives up for a merge. Nothing is lost. `values_that_lie_among_their_keys_are_freed_with_no_room_for_the_live_ones` is expected to fail.

**Showed.** Two fifths of a full store were deleted, and puts got 507 for good. With only objects of 300 bytes it was worse: a routine merge filled the disk, and the node stayed down.

**Cause.** Space was freed only if there was room to move the live values out of all stale files at once, as the engine does. Files that were less than a quarter dead were never freed.
Keys and objects of under 512 bytes lie in tables, whose merge needs room for a copy of them, and the reserve was fixed. Deleted objects of no bytes did not count as deleted at all.

**Fix.** The engine moves nothing by itself. Files with no live value go first, which takes no room. Then a compaction filter empties as many of the others as fit, the emptiest first, and so on with the room that this gains.
On a full disk, a file that is a hundredth dead is worth it, and any delete starts a pass. The reserve grows by what the largest merge on the node would write, and a merge that might not fit is not begun. Nor is an upload, on a full disk.

**Test.** `deleted_values_are_freed_with_no_room_for_the_live_ones`, `puts_stop_while_there_is_room_to_free_values_that_lie_among_their_keys`, `on_a_full_disk_empty_objects_give_back_their_space_too`.
On a disk of 128 MiB, 28,546 small objects fitted, 11,418 were deleted, and 10,735 more then fitted.

**Cost.** Value files have 16 MiB at most, not 64. Each step merges the shard's keys twice. We decode the engine's pointers ourselves.
A node with one shard of only small objects holds half as many; one with the usual nine replicas, a tenth fewer.

**Tried.** Merging a few tables of keys at a time. That takes a compaction strategy of our own, and the engine (lsm-tree 3.1) keeps private the types that one must name.

Also holding the room on the disk: a file as long as the largest merge and 3 MiB, given up when a pass did not fit. A node with 7,000 objects of 400 bytes ran on a disk of 96 MiB, another program took all but 1 MiB, and 3,000 were deleted.

| The other program | The deletes | Tables, from 3.8 MB |
|---|---|---|
| stopped | one at a time | 2.1 MB |
| stopped | in bulk | 3.8 MB: they took 17 MB in memory, and a flush waits for that much room |
| went on taking what came free | one at a time | 3.9 MB: it took the room before the merge did |

The engine cannot write into room that is held, so the file must go first, and no size of it closes the last case. It also cost a second copy's room on every node, so it was left out. [A later design](../store-ballast.md) closes the first two cases without that cost.
