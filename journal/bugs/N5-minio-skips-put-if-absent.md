# On MinIO, a writer could overwrite a saved commit

**Showed.** On a mock of MinIO's issue 21603, a put-if-absent replaced a commit that had been acknowledged 3 s before. No real MinIO was run.

**Cause.** MinIO skips the condition while it lacks a read quorum. At any other time it passes a writer's test of the bucket.

**Fix.** Once any reply has MinIO's headers, the handle refuses every write and every commit, unless the user states that theirs has the fix (`crates/bucket/src/cloud/minio.rs`). A handle always reads before its first write, so it writes nothing at all.
Reading the key before each put would only have narrowed the fault to true races.

**Test.** `test_minio.py`.

**Cost.** No request. Engines cannot read an untrusted MinIO through the catalog, which must write their metadata. A proxy that hides MinIO's headers hides the danger too.
