# An extension for Spark

Spark tells a catalog neither which columns it filled with nulls, nor that a cache took the place of a scan.

`ACCEPT_ANY_SCHEMA` would have meant redoing Spark's matching and casts. A search of the cache manager would refuse writes that use no cache, and miss checkpoints. Neither was built.
An extension sees the plan itself, and Spark loads it as a service, so users configure nothing. A write that it has not seen is refused.

An RDD has no plan. Tracing it through its parents to the parts of a scan [missed broadcast joins and subqueries](bugs/spark-rdd-of-a-broadcast.md), and Spark keeps no link from an RDD to its query. So the extension adds a step to each plan that reads a lake, which makes that link.

An RDD's own checkpoint [forgets its parents](bugs/spark-rdd-checkpoint.md). Spark keeps only a weak reference to them, so an answer from that would depend on garbage collection. Charging a checkpoint with every earlier read would refuse sound writes for the rest of the application's life. Neither was built. A listener gets each job's whole graph of RDDs, which is exact.

For [the keys that a merge only looks for](bugs/spark-keys-only-looked-for.md), the extension could have rewritten the merge to give its unmatched rows too. That would cost every merge an outer join, and leave out deletes and updates, so it was not built. The keys are listed from [a checkpoint of the source](spark-runs-once.md).
