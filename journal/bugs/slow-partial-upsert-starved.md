# A slow partial upsert never got past a stream of one of its keys

**Found by** an independent review of what the documents admitted, run by a model.

**Showed.** An upsert of 50,000 rows that left a column out, and whose upload took 5 s, failed after 67 s beside a stream of one of those keys.

**Cause.** Each loss made it copy and upload every row again, which took too long to do under the lock.

**Fix.** After a slow try it becomes a write by row ids, and is redone in passes as a merge is (`draft/redo/upserts.rs`). A pass copies only the keys that changed. [The design](../partial-upserts.md#slow-upserts) has the options.

**Test.** `a_slow_upsert_gets_past_a_stream_of_its_keys_and_keeps_their_last_values`, alone and in a transaction, on six seeds. The test that expected the failure now expects it only if even one row takes longer to upload than a lock lasts.

**Cost.** It looks for its old rows once more, and holds the lock for one short pass. The case above now takes 13 s, and 11 with no contest.
