# A restore during a stream's replay left earlier batches refused for good

**Showed.** A replay had passed batch 1 when a restore undid batches 1 and 2. Batch 2 was saved again. From then on batch 1 was refused: "this writer has saved a later batch, and never saved this one".

**Cause.** All the batches that [one restore had undone](D32-stream-after-a-restore.md) went by one writer, which takes them only in order.

**Fix.** A batch that is known to be undone, and that this writer has passed, goes by the same name with a `+`, and so on. A writer never goes back, so every repeat takes the same way.

**Test.** `test_the_batches_before_a_restore_that_came_during_a_replay_are_saved_again`.

**Cost.** The table remembers one more writer each time that the stream is taken further back.
