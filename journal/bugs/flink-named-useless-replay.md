# Flink's refusal named a `sink.replay-from` that was refused too

**Found by** an independent test of the connectors, run by a model.

**Showed.** With a finished sink in the savepoint, following the error's advice gave the same error.

**Cause.** A restored state was checked only once every sink had offered its own, which a finished one never does. So the refusal came at the next checkpoint, and named that.

**Fix.** Each sink checks its state as it restores it.

**Test.** `FaultsTest.refusalsNameTheRestoredCheckpointThoughOneSinkHasFinished`.
