# A sink that keeps its place in a snapshot's summary was not exactly-once

**Fixed,** in that it can no longer double a batch: its first commit [is refused](../bugs/A10-snapshot-properties.md), with advice, and nothing is saved. `test_a_snapshot_property_that_would_be_lost_is_refused` runs that.
Flink was never among the engines that are offered. Spark's streaming sink is exactly-once, as a named writer, and `test_spark` kills it at the worst moment.
