# A Spark stream that plans ahead hangs unless it has a limit

**Open.** Only with `async-micro-batch-planning-enabled`, which is off by default, and no `streaming-max-files-per-micro-batch`. `test_a_stream_that_plans_ahead_needs_no_limit` is expected to fail.

**Showed.** The first batch never ended.

**Cause.** That planner ends a batch at the last `append`, and waits until it has come to a file of that snapshot. Ours is the version, which adds no file.
The fault is the planner's: on a table of Iceberg's own Hadoop catalog it hung in the same way after an `INSERT` of no rows, and passed without that.

**Not tried.** As a `replace`, the version would be passed over, and a stream would rest on an older snapshot, which is forgotten after two days. A file with no rows in each version would change every stream's place, and what each of Spark's overwrites removes.
