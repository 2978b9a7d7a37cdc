# A transaction's reads are not one snapshot

A transaction reads each table when it first uses it. If an order and then its line are saved between its reads of the two tables, it sees the line without the order.

**No fix is possible** for a transaction that does not name its tables in advance. It has read `orders`, and been given those rows. Then order 2 and line 2 are acknowledged, and it begins to read `lines`.
*Fresh* demands that this read has line 2. A snapshot demands that it does not, as the rows of `orders` cannot be taken back. One of them has to give, and the isolation level chooses what happens next:

| | |
|---|---|
| `write-serializable` | The read is fresh. No other transaction is ever seen in part, and a SQL write [has the effect of a true snapshot](../bugs/D7-write-from-two-moments.md) or is refused |
| `serializable` | The commit is refused, even if it writes nothing. So whatever a saved transaction read was all true at once |
| `lake.snapshot()`, one SQL statement, or a script | The tables are known first, so they are one snapshot and fresh too |

`python/tests/test_isolation.py` and `test_one_snapshot.py` run these.
