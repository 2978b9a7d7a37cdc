# After a return to a backup, Connect skipped the records that the backup lacked

**Found by** an independent test of the connectors, run by a model.

**Showed.** The backup had records 0 to 2, and the lost lake 0 to 5. The task went on at 6 and reported nothing.

**Cause.** The group's offset was believed whenever there was one. Its metadata had each table's id, which a backup shares.

**Fix.** The metadata [also has the offset that each table had reached](../connect-follows-its-source.md#a-table-that-goes-back). A task fails if a table is behind that, when it starts and whenever it reads the table's place again.

**Test.** `RecoveryTest`.

**Cost.** No request in ordinary use. A few more bytes of metadata for each table. A `reset_writer` or a new `lake.writer` now stops the task too, until its offsets are set.
