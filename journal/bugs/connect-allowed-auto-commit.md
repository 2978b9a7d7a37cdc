# Connect ran with a consumer that commits by itself

**Found by** a reading of the sink against Connect's settings, by a model.

**Showed.** With `enable.auto.commit`, the group can pass records that no table has yet, and a crash would lose them. The loss was not reproduced.

**Cause.** The setting was not checked.

**Fix.** A task refuses it, whether the worker or the connector sets it.

**Test.** `OffsetsTest.consumersThatCommitByThemselvesAreRefused`.
