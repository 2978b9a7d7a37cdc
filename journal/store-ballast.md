# Holding the room that deletes need

It takes room to free room: a delete is logged and flushed, and then the shard's keys are merged. Puts leave that much free, but [another program could take it](bugs/H19-deletes-on-a-full-disk.md).

| Option | Result |
|---|---|
| Merge a few tables at a time | lsm-tree 3.1.14 still keeps private the types that a strategy must name |
| Write a range's live keys again, and drop its tables | Not built. The engine flushes tables of up to 64 MiB, and each flush spans nearly all keys, so no range holds just one |
| Hold a merge's room in a file, beside the room that puts leave | It took the room twice, and 3,000 deletes in bulk waited for 17 MB to flush |
| Hold the very room that puts leave, and lend it | Chosen |

The file `ballast` is as long as the node's largest merge and a margin, and the merge's part counts as free when puts are admitted. A write of the log, a flush or a merge shortens the file by what the disk lacks, and it grows again when they are done.
A flush no longer counts the values that it will leave out. Each delete rewrites its session's record of outcomes, so after many deletes those are most of the memtable.

The tests are `deletes_free_small_objects_on_a_disk_that_another_program_filled` and its twin for large objects. A disk of 96 MiB is filled to its last byte, 3,000 of 7,000 objects are deleted in bulk, and their space comes back with no restart.

A node now holds 4 MiB and a copy's worth of its largest shard's keys even on an empty disk. The engine cannot write into room that is held, so a program that takes whatever comes free still wins.
