# One damaged table stopped the purge of others, and could not be dropped

**Open.** Only for a table that is damaged after its drop, which is not purged until it is mended: `test_a_table_that_is_damaged_after_its_drop_is_purged` is expected to fail.

**Showed.** No dropped table was purged. The damaged one could not be dropped, and so no pin of the whole lake could be made.

**Cause.** Cleanup of the lake log left at its first error. A drop needs a part in the table's own log.

**Fix.** Cleanup goes on, and gives the first error at the end. Dropping a damaged table shuts its log with the floor `gone`, and then frees its name by a verdict with no part (`crates/cleanup/src/damaged.rs`). That takes in a log that is lost altogether, a damaged floor, and damage that the dropping process had read past earlier. Its pins can be released. A pin of the whole lake still fails while the lake has a table that cannot be read, and says which.

**Test.** `crates/cleanup/tests/damaged.rs`, `python/tests/test_damaged_tables.py`.

**Cost.** A drop first reads the table's log anew, and a damaged one three times. A damaged table cannot be read once dropped, even if it is mended, and its files stay for the default retention. A table that is damaged after its drop is not purged until it is mended, and each vacuum says so.

**Tried.** Cleanup could purge that table after the default retention. But its own retention may be years and the damage may pass, and nobody has asked for the loss. That needs the retention in the lake's record of the drop.
