# A write was dated before the serializable transaction that had read its table

**Found by** an independent test of a record of requests under load, run by a model.

**Showed.** A snapshot at the write's time lacked the transaction, which no serial order gives.

**Cause.** The write queued behind the transaction's part and kept its own date. A part with no change does not move its table's time.

**Fix.** The committer holds such a write until the verdict. After a second it refuses it, and the writer sends it as a transaction, which the lake log dates in turn. To have replay move the time would have changed the times of stored commits. The order still rests on the two committers' clocks, as between any two processes.

**Test.** `testing/scenarios/tests/scenarios/read_parts.rs`.

**Cost.** Such a write waits for the readers that are ahead of it. An independent test of the core, run by a model, showed that readers which always overlap cut upserts from 33 a second to 4, and failed writers with a short timeout or narrow rights. So a committer holds back the readers that began after a waiting write. Beside readers with other committers, as with no relay, the write can still take a second and a transaction longer.
