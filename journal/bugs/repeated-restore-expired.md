# A named writer's repeat of a restore was told that its target had expired

**Showed.** A restore was saved through `Table::once`, and repeated after its target had left the history. It got `Expired`, though a writer's last batch is promised its first commit. Nothing was changed. Only the Rust crate can name a restore's writer.

**Cause.** The target was opened before anything looked at the token.

**Fix.** The question that [followed a conflict](copying-restore-refused.md) now follows the whole restore: if it conflicts or has expired, the log is asked whether that writer has saved the batch.

**Test.** `a_repeated_restore_gets_its_first_answer_though_its_target_has_expired`.

**Cost.** A named restore that fails so reads the head of the log once more. One with no name no longer does.
