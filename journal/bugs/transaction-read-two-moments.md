# A transaction saw a line without its order, deleted it as an orphan, and committed

**Found by** an independent test of what the documents admitted, run by a model.

**Showed.** At the default isolation a transaction read `orders`. Another process saved an order and then its line. The transaction read `lines`, deleted the line, and was saved.

**Cause.** Each table was read at its latest version when it was first used, and only a serializable commit checked anything.

**Fix.** Once a transaction has shown rows, later tables are read to fit them. If one cannot be, the commit is refused. [The design](../reads-in-turn.md) says when that is.

**Test.** `python/tests/api/test_reads_in_turn.py`, which replaces the test that asserted the torn read.

**Cost.** Before its first read, a transaction looks at the heads of the tables that it has opened and of up to eight that its handle used last, in one round. Each later table costs a look at those before it. A serializable transaction, one that only writes blindly, and a statement by itself pay nothing.
