# A transaction yielded only in a table that refused it

**Found by** an independent test of transactions beside streams, run by a model.

**Showed.** A transaction appended a key, missed an upsert of it, and left it in two rows. Another missed a transaction over two tables. It yielded in the one that it had read, and overwrote the row in the other.

**Cause.** It yields after a refusal, and an append claimed no key. A table that it had not read took no part.

**Fix.** It claims the keys that it appends to a table that it has read. When it yields to a transaction, it drops that one's keys in its unread tables too.

**Test.** `python/tests/api/test_yielding.py`.

**Cost.** It reads the keys of its appended rows again, and a write of one that it cannot yield to now refuses it.
