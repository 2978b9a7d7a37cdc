# A lake that was rolled back overwrote a backup of its backup

**Found by** an independent test of backups, run by a model.

**Showed.** A lake was rolled back, written to and vacuumed. Its backup was rolled back with it, or made anew. The next run from that backup to a second one replaced the second's rows, and succeeded.

**Cause.** A copier that went on from a floor left the samples behind, so the first backup had nothing to tell the two histories apart by.

**Fix.** It copies the samples of every floor that it passes to [an object of their own](../backup-safety.md), which a later copier reads with the floor.

**Test.** `so_is_one_that_comes_through_other_backups`, in `crates/ledgerline/tests/tables/backup/forks.rs`.

**Cost.** A get and up to 3 kB for each floor that is passed, which in a first copy is every floor. Each time it also reads the backup's floors, and makes one put.
