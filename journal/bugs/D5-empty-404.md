# A gateway's empty 404 passed for a missing key

**Showed.** Behind a gateway with no route, readers gave old versions, a rested writer was told of a version that another commit had, and a vacuum deleted committed files.

**Cause.** Any 404 with no body was a missing key, as a HEAD's must be. Nearly any 2xx was a success.

**Fix.** `cloud/proof.rs` says what the store's own answer to each operation looks like, and nothing else counts: see [the table](../../spec/buckets.md#only-the-buckets-own-word). No HEAD is sent any more.

**Test.** `crates/bucket/tests/replies.rs`, against scripted S3, Google and Azure, and `test_silence.py`. The contract suite still passes on Ceph. The real Google and Azure were never run.

**Cost.** Such a reply is retried until the timeout. A store that sends neither a request id nor a digest for its ETag cannot be used.
