# Values that leave Spark

A program collects the row `(1, 10)`, another writer sets it to 500, and the program writes `(1, 11)`. The 500 is lost.

A second program shows the same row to its user, and later writes the constant `(1, 11)`. Both make the same calls with the same values, since a collected number carries no mark, and PySpark copies it to another process.
The first should be refused and the second saved, and nothing that sees only the calls can do both. A broadcast variable is made from such a value.

| Rule | Why it was not built |
|---|---|
| Check a write of constants against the session's oldest collected read | After one `show()` or `count()` of a busy table, the session could never again overwrite it, nor upsert a key that others have changed |
| Check it against the newest | A `count()` between the read and the write hides the loss, and a notebook's writes are still refused for having looked |
| Recognise collected rows by identity or by value | It misses every value that the program has worked on, which is the usual reason to collect one |

Those rules were weighed by reasoning. A narrower one was built. A scan that was planned under `collect`, `head`, `tail` or `toLocalIterator`, and not under `show` or a count, was kept as an input of the table's next write.

| Case | Outcome |
|---|---|
| Collected rows or a broadcast value are written back over another's write | Rightly refused |
| `show()`, another's write, and an overwrite with new data | Rightly saved |
| The same with `first()` | Falsely refused |
| A second `first()` between the read and the write | The other's write is lost |
| `UPDATE t SET kg = 11`, where 11 came from a collected 10 | Lost, since the statement has a fresh scan of its own |
| A collected aggregate | Not noticed |

It refused programs that work today, and still could not promise anything, so it was taken out.

A frame, a cache, an RDD and their checkpoints stay within Spark, and are checked. The other two cases were later mended by [a rule that guesses nothing](../spark-driver-reads.md).
