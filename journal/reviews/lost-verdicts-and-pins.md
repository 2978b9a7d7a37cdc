# The fixes for lost verdicts, lost pins and DuckDB's millisecond

It sought a sound lake that [the first](../bugs/lost-verdicts-hid-commits.md) or [the second](../bugs/pin-of-a-lost-version.md) refuses, and a fault in [the third](../bugs/duckdb-and-its-own-millisecond.md). It found none that their files do not give.

**By reading.** A table has a verdict only once the lake log does, and a refresh shares only a read that began after it was asked for. That read writes nothing, takes no summary, and starts again above a floor.
A pin in force is in its table's state whatever the clocks say. So only one that was released and then swept is refused, and only if its version was dated after it. The third fix changes no path but by under a millisecond of waiting.

**Run.**
- Six processes for 70 s, three on a folder and three on the store, with clocks up to ten minutes apart and a retention of 5 s. They made about 490 transactions, slow reads, pins of tables that were then dropped, compactions and vacuums. None got an error or half a transaction.
- The catalog, `scan`, `sql` and `restore` each refuse a pin of a lost version. The console reads no rows by a pin.
- `r7-cut-ignores-lake` gives `Cut::view` the same body as before, and one of the first three seeds catches it.

**Left.** What the two fixes leave [of D28](../bugs/D28-lost-segments.md#a-log-that-goes-on-without-them) is real, and now has three tests that are expected to fail.

**Not run.** Read-only credentials.
