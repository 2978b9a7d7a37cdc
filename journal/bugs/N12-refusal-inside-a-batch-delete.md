# Without the right to delete, a lake's first `create_table` took 97 s

**Showed.** So did `unpin`, and a vacuum said "try again" after as long.

**Cause.** S3 answers a batch of deletes with a 200, and refuses each key inside it. That was taken for an outage, and the whole batch was sent again until a deadline meant for a thousand keys.

**Fix.** Each key's code is judged (`crates/bucket/src/cloud/triage.rs`), and only the keys that failed are sent again. Deletes that nobody needs, of probes and labels, are given one second.

**Test.** `a_key_that_may_not_be_deleted_is_a_refusal_on_every_cloud` and `only_the_keys_that_failed_are_deleted_again`. They also notice if `object_store` rewords the error from which the code is read.

**Cost.** Such a writer still waits that second, and leaves four empty probes or an outdated label.
