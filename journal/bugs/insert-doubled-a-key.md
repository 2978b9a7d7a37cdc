# `INSERT` doubled a primary key

**Showed.** `INSERT INTO t VALUES (1, 4)` left two rows with the key 1. So could `INSERT OVERWRITE`, `CREATE TABLE AS`, a merge whose source repeats a key or whose `ON` misses it, and an update of the key.

**Cause.** An `INSERT` was an append, which does not look. Merges and updates claimed their keys against racing writes, but did not compare them with the table's or with each other.

**Fix.** An insert looks its keys up as `get` does, and commits them as claims, with `inserts` and a `guard` (`draft/rows/unique.rs`). The format is unchanged. A lone insert that loses a race is made again.
A merge or an update counts the rows that it takes and writes for each key, and looks up only the keys that gain one. So keys can be swapped, and rows that appends doubled can still be changed.

**Test.** `python/tests/sql/test_primary_keys.py`.

**Cost.** An `INSERT` into a table with a key reads the log's head, and the index or the key columns of the files that bounds leave. It holds three 16-byte hashes for each row. A transaction that inserts has read that table, so its upserts there work as merges.
A merge that inserts looks its new keys up a second time. Appends and upserts cost what they did.

**Tried.** Two simpler designs were rejected on paper. Noting the look-up as a serializable read would refuse inserts of other keys, since reads go by bounds. Trusting a merge whose `ON` equates the key fails when `ON` has a further condition, or the value is rounded as it is stored.
