# A Spark stream that was replayed after a restore was told "saved", and nothing was

**Showed.** A table and a stream's checkpoint were both taken back. Each batch was answered with success, and none was saved.

**Cause.** Any batch up to the writer's last passed for saved.

**Fix.** The catalog finds the batch's commit, and follows the restores since. If one has undone it, the batch is saved by a writer whose name also has that restore's version, so again only once. A batch that was never saved, or is too old to judge, is refused.

**Test.** `test_a_streams_batches_are_saved_again_once_a_restore_has_undone_them`, `test_a_streams_batch_that_cannot_be_saved_once_is_refused`.

**Cost.** A replay reads the commit of each later restore.
