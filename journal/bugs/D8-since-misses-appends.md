# `since=` misses an appended or imported key

**Showed.** A stale upsert with `since` was saved, and replaced a row that had been appended after that version.

**Cause.** Only claims were compared, and an append has none.

**Fix.** Such a write carries a `guard`, a filter of its keys. An append of up to 16 rows to a keyed table lists its keys, and the committer compares those. For other new files it goes by bounds, and in doubt answers `new_rows`.
The writer then reads the keys of the rows with newer ids, and is refused only if one is its own. It looks twice: first at what is there, and then, with the write placed as a transaction's part, at what got in ahead meanwhile.

**Test.** `python/tests/test_since.py`, `crates/ledgerline/tests/tables/since.rs`, the tables of `spec/conflicts.md`, the model's rule `SinceMindsNewRows`, and the mutant `r12-since-ignores-new-rows`.

**Cost.** Eight bytes of log for each row of a small append to a keyed table. A write with `since` may read key columns and be sent twice, and needs its version to be retained.
During its second look the table's later commits wait, as behind any transaction.

**Tried.** Listing up to 2,048 keys made the record of a usual append 8.4 kB where it was 0.6, for every reader to fetch. Bounds alone refuse for keys that did not change. Keys for every append would cost each large one a further put. Looking and then committing plainly never ended beside 120 large appends a second.
