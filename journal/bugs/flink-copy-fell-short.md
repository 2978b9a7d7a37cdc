# A Flink job's copy once stayed short after failovers

**Open.** The cause is not known, nor whether rows were lost or the job had stopped.

**Found by** `SourceFaultsTest.tasksAndManagersFail`, with unaligned checkpoints, on a machine with about four times as many busy threads as cores.

**Showed.** After six failures, the last a lost JobManager, the keyed table's changes had all arrived. The copy of the other table still lacked rows two minutes later.

**Tried.** The same case passed 168 more runs, 120 of them under a like load. Reading the enumerator, the reader and the sink's operators showed no cause. The test had timed out once before, while its machine was out of memory.

**Test.** That test now names the missing rows and the job's state when it fails. Its limits are unchanged.
