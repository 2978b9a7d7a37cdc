# Snapshot properties were accepted and dropped

**Showed.** A job that noted its batch in one did not find it again, and doubled the batch. Flink's sink would do the same.

**Cause.** Summaries are not kept, and nothing said so to the engine.

**Fix.** A property is refused unless it is acted on, or is one by which engines describe a commit. So are a branch's ages, a schema or an order that is added and not used, and the removal of a property that the catalog decides.

**Test.** `test_a_snapshot_property_that_would_be_lost_is_refused`, `test_an_update_that_would_be_dropped_is_refused`.

**Cost.** Flink's streaming sink is refused. An engine that adds a new description of its own is refused until the list has it.

A later review found that any name beginning with `partitions.` passed. Then one such as `partitions.day=2027-01-31` still did. Engines see no partitions, so now only `partitions.` itself does.
`app-id` and `app-name` were dropped too. Iceberg's Java library writes those itself and refuses a job's own, so they now pass only beside its `iceberg-version`.
