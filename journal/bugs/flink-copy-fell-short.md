# A Flink job with unaligned checkpoints lost a split's rows

**Found by** `SourceFaultsTest.tasksAndManagersFail`, once in about 170 runs on a very busy machine.

**Showed.** After failovers, a table's copy lacked rows for good.

**Cause.** Flink 2.1 gives a source's task the start of an unaligned checkpoint as urgent mail, so that can overtake a split which was delivered before it. The split is then in neither the enumerator's state nor the reader's, and a restore from that checkpoint never reads it.

**Fix.** `CheckpointOrder` raises the running job's timeout of alignment from zero to a millisecond. Such a checkpoint waits for its turn, and becomes unaligned later. To have readers confirm their splits would not do, since any last message can be overtaken too.

**Test.** `SourceFaultsTest.noUnalignedCheckpointOvertakesTheSplitsOfBusyTasks` holds a task up while both come. Without the fix, it loses a whole append.

**Cost.** A barrier waits for a source's mail, and up to a millisecond for alignment. The fix uses two private fields of Flink's, and a job fails without them. Rows that an earlier release lost stay lost.
