# A lake that was rolled back overwrote its backup

**Found by** an independent test of backups, run by a model.

**Showed.** An older copy of a lake's files was put back, written to and vacuumed. The next run replaced the backup's rows, and succeeded. An original did the same to a backup of its clone that an earlier release had made.

**Cause.** The copier went on from a floor unless a checkpoint that both logs indexed differed, and often they had none in common.

**Fix.** Floors keep [samples of what they cover](../backup-safety.md), and the copier compares those and the two states. A fork still passes if it has purged the only tables in which it differs, or if an earlier release trimmed it after its grace.

**Test.** `crates/ledgerline/tests/tables/backup/forks.rs`, where those two cases are expected to fail.

**Cost.** Cleanup reads each segment once more before it trims it. A floor grows by up to 3 kB.
