# Some writes that race are both saved

The promise is that two commits which conflict never both succeed. [spec/conflicts.md](../../spec/conflicts.md) says which do, and a test races every pair in its tables. Three cases may surprise, and each is what the user chose.

| Both are saved | Why it is no conflict | To be refused |
|---|---|---|
| Two transactions that each read what the other writes | That is write skew, and allowing it is the meaning of `write-serializable`, the default | `isolation="serializable"`, on the transaction or on the table |
| A delete or update whose condition is no whole key, and a racing write of a row that matches | The table is exactly as if the delete had come first. Neither had been acknowledged when the other began, so that order is a true one | The same. The delete is then refused for "read" |
| An append, and an upsert of the same key before it | It needs no race: an append never looks at keys, so it leaves two rows when it comes an hour later too | Use `upsert`, with `since` if it may be stale |

Serializable isolation is not the default because a delete by range would then lose to every append that its bounds meet, which on a table of 300 commits a second is always.

`python/tests/test_isolation.py` runs each line both ways.
