# A Spark stream that plans ahead hangs unless it has a limit

**Cannot be fixed here.** Only with `async-micro-batch-planning-enabled`, which is off by default, and no `streaming-max-files-per-micro-batch`. `test_a_stream_that_plans_ahead_needs_no_limit` is expected to fail.

**Showed.** The first batch never ended.

**Cause.** That planner ends a batch at the last `append`, and waits until it has come to a file of that snapshot. Ours stands for the version, and adds no file.
The fault is the planner's: on a table of Iceberg's own Hadoop catalog it hung in the same way after an `INSERT` of no rows, and passed without that.

**Tried.** Three changes to what Spark is shown. Each ended the hang, and broke something else.

- No `append` of nothing, with the version as a `replace`. A stream then rests on an older snapshot. Once the history was lost, as it is after two days, an ordinary stream that had caught up on a quiet table failed for good.
- A file with no rows in each version. Streams and Spark's writes worked, but Spark took it for a rival's rows: on a serializable table, a `MERGE` failed beside a mere change of properties. The table's `files` listed it too.
- A file of no bytes in the [stop](stream-in-another-table.md) alone, in a manifest that claims to hold only old files, which a rewrite's checks leave shut. Spark's and Trino's tests passed. But that planner then rests on the stop, and not on the last append,
  whose id outlasts a lost history. So [it gave every row again](stream-that-plans-ahead-repeats.md) after a single append, where it then took over 256. It would now fail there instead, and a stream that has a limit goes on today.
