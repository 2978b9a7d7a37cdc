# One damaged table stopped the purge of others, and could not be dropped

**Showed.** No dropped table was purged. The damaged one could not be dropped, and so no pin of the whole lake could be made.

**Cause.** Cleanup of the lake log left at its first error. A drop needs a part in the table's own log.

**Fix.** Cleanup goes on, and gives the first error at the end. Dropping a damaged table shuts its log with the floor `gone`, and then frees its name by a verdict with no part (`crates/cleanup/src/damaged.rs`). That takes in a log that is lost altogether, a damaged floor, and damage that the dropping process had read past earlier. Its pins can be released. A pin of the whole lake still fails while the lake has a table that cannot be read, and says which.

The verdict of a drop now holds the table's retention. So a table that is damaged after its drop is purged once that has passed since its log was last written, and no named pin holds it.

**Test.** `crates/cleanup/tests/cleanup/damaged.rs`, `python/tests/test_damaged_tables.py`.

**Cost.** A drop first reads the table's log anew, and a damaged one three times. A damaged table cannot be read once dropped, even if it is mended, and its files stay for the default retention. A drop reads its table's head once more, and the lake's state has one more entry for each table that awaits its purge. One that is damaged after its drop may stay for up to twice its retention, as cleanup also writes to its log, and each vacuum reports it until then.
