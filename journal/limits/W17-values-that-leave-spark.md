# Values that leave Spark

A program collects the row `(1, 10)`, another writer sets it to 500, and the program writes `(1, 11)`. The 500 is lost.

A second program shows the same row to its user, and later writes the constant `(1, 11)`. Both make the same calls with the same values, since a collected number carries no mark, and PySpark copies it to another process.
The first should be refused and the second saved, and nothing that sees only the calls can do both. A broadcast variable is made from such a value.

| Rule | Why it was not built |
|---|---|
| Check a write of constants against the session's oldest collected read | After one `show()` or `count()` of a busy table, the session could never again overwrite it, nor upsert a key that others have changed |
| Check it against the newest | A `count()` between the read and the write hides the loss, and a notebook's writes are still refused for having looked |
| Recognise collected rows by identity or by value | It misses every value that the program has worked on, which is the usual reason to collect one |

The rules were weighed by reasoning. A frame, a cache, an RDD and their checkpoints stay within Spark, and are checked. Spark's `KnownIssuesTest` shows the two cases that are not.
