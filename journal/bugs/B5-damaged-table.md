# One damaged table stopped the purge of others, and could not be dropped

**Showed.** No dropped table was purged. The damaged one could not be dropped, and so no pin of the whole lake could be made.

**Cause.** Cleanup of the lake log left at its first error. A drop needs a part in the table's own log.

**Fix.** Cleanup goes on, and gives the first error at the end. Dropping a damaged table shuts its log with the floor `gone`, and then frees its name by a verdict with no part (`crates/cleanup/src/damaged.rs`). Its pins can be released. A pin of the whole lake still fails while the lake has a table that cannot be read, and says which.

**Test.** `crates/cleanup/tests/damaged.rs`.

**Cost.** A drop first reads the table's log. A damaged table cannot be read once dropped, even if it is mended, and its files stay for the default retention. A table that is damaged after its drop is not purged until it is mended, and each vacuum says so.
