# `since=` misses an appended or imported key

**Showed.** A stale upsert with `since` was saved, and replaced a row that had been appended after that version.

**Cause.** Only claims were compared, and an append has none.

**Fix.** Such a write carries a `guard`, a filter of its keys. An append of up to 2,048 rows to a keyed table lists its keys, and the committer compares those. For other new files it goes by bounds, and in doubt answers `new_rows`.
The writer then reads the keys of the rows with newer ids, and is refused only if one is its own. Otherwise it sends the write again from the version that it has looked at.

**Test.** `python/tests/test_since.py`, the tables of `docs/conflicts.md`, the model's rule `SinceMindsNewRows`, and the mutant `r12-since-ignores-new-rows`.

**Cost.** Eight bytes of log for each row of a small append to a keyed table. A write with `since` may read key columns and be sent twice, and needs its version to be retained.
If larger appends with overlapping bounds land more often than one such check takes, it ends in `UnavailableError`.

**Tried.** Bounds alone refuse for keys that did not change. Keys for every append would cost each large one a further put.
