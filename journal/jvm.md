# The core in the JVM, and Flink and Kafka Connect on it

Flink's and Kafka Connect's Iceberg sinks could not commit at all, and Java through the catalog saved 33 commits a second at about 3 s each.
Iceberg's protocol does not say what a job read or meant, so the JVM now gets the Rust core itself.

## One native method

| Option | Verdict |
|---|---|
| A native method for each call | No. Native methods belong to one class loader, and Flink and Connect make one for each job or plugin. Each would load 27 MB of packed library and start its own threads |
| One method from bytes to bytes, in a class loader of its own | Chosen. A call is JSON, and rows cross by Arrow's C data interface. Other loaders find the class through an inert MBean |
| Sharing it through a system property | No. A property that is not a string breaks code that copies or lists them |

Work runs on the library's threads, since a Java thread's stack may be small. An interrupt aborts the task and then waits for it, so a commit that has ended is reported as saved.
Java holds numbers and no pointers, which makes use after close an exception. A write copies its batch, because Java programs fill one set of vectors again and again.

A class loader that had used the library took 22 s to be collected: Jackson keeps buffers in soft references of the calling thread. With a pool of its own it takes 1.4 s.

400 handles in one process offered 300 appends a second, of 1,000 rows, for 15 s, to a new table on the `s3` profile, through one relay of a debug build. The machine was shared.
This was a small program in each language, and not the benchmark's `storm`.

| Three alternating runs, in ms | Rust | Java |
|---|---|---|
| p50, after 5 s | 52, 51, 55 | 52, 53, 54 |
| p99, after 5 s | 98, 91, 99 | 99, 101, 122 |
| p99, with the cold start | 495, 274, 237 | 278, 271, 294 |

The aim was a p99 within 1.1 times of Rust's. After the start it is 1.01, 1.11 and 1.23.

The workload `storm-java` now has the benchmark hand each writer's schedule and rows to one of 32 JVMs, and check the lake as usual. No JVM is warmed up.
These pairs ran for 15 s on a history of 20,000 commits, on a machine that was busy with builds.

| Java / Rust, in ms | p50 | p99 | p99 after 5 s | First commit's p99 |
|---|---|---|---|---|
| At first | 56 / 54 | 253 / 165 | 116 / 99 | 366 / 223 |
| With Arrow's native library loaded by `Lake.open` | 58 / 53 | 176 / 162 | 107 / 129 | 230 / 191 |
| The same, again | 56 / 55 | 178 / 284 | 114 / 121 | 255 / 372 |

Rust's own p99 varies by more than the aim allows, so these runs do not settle it.
That load was first done in every class loader, and then none could be collected. It is now done only in the system's.

## What the core lacked

- **Staged changes by key** send their key hashes with their files. Those of different workers have overlapping bounds, so the committer would have read every file for every other. It compares the hashes instead.
  A staged delete has no file by which a repeat is known, so it gets a name of its own, which its commit spends.
- **Offsets** could have been a map beside a named writer's sequence. Then tasks that trade partitions need a coordinator or an epoch for each partition. Instead each offset moves by compare-and-set.
  The writer takes up the feature, in the definition of its first such commit, because 0.1.0 refuses that definition. Had the committer added it, an old one would have saved the rows and dropped their offsets.
- **Splits** carry their dead rows, superseded ones too, so a worker reads no log. Their conditions are ranges of a column's values, and a test compares them with SQL on random conditions.

## Flink: one transaction for several sinks

| Option | Verdict |
|---|---|
| Flink's own two-phase sink | No. Each sink commits by itself |
| Joining the sinks' streams while the job is built | No. SQL does not tell a sink which others are in its job |
| The state in a coordinator | No. A coordinator is checkpointed before the barriers pass, so it lacks that checkpoint's files |
| The state in one operator for each sink, which offers it to the JobManager before it acknowledges | Chosen. When a checkpoint completes, the JobManager has every sink's part, and keeps nothing that must outlive a failure |

A checkpoint's id will not do as a batch's number. A job that is restored from an earlier checkpoint uses the same ids for other rows, and an old savepoint would then pass for a replay.
So a sequence has a random tag, and a job goes on only if the table's last sequence is in its state.

Four subtasks wrote one table on the `s3` profile, with a checkpoint every 400 ms. From Flink's notice that a checkpoint was complete until a reader held its version took 111 ms at the median, and 210 at most, over 92 checkpoints.
That includes the read, and a look for each staged file. A transaction over several tables was not timed.

`bench/jvm/flink-delay` starts its clock earlier, at the checkpoint's last acknowledgement, and stops it when a subscriber has every row.
With debug builds of the store and the relays, on a busy machine, its p50 and p99 were 148 and 317 ms over 130 checkpoints, and 143 and 234 ms over 113. The aim is a p99 of 300.

## Flink's source

The JobManager cuts a version into splits, and then subscribes. A subtask holds one split, and its state is that split and a count of rows, since a split always gives the same rows in the same order.
The JobManager looks for changes only when it has no split left, so a slow job reads larger batches and its state does not grow.

| To keep each key's order | Verdict |
|---|---|
| Every subtask reads every change, and keeps its own keys | No. Files are not cut by key, so it multiplies the reading |
| The first version in parallel, and the changes after a checkpoint | Not built. It needs checkpoints, and aligned ones |
| One subtask reads it all | Chosen, without measuring the others. The core still fetches and decodes on its own threads |

- **Old rows are off by default,** because an upsert then reads no older file. Flink keeps them in its own state if a query needs them.
- **An update that changes the key is a delete and an insert,** because Flink drops an `UPDATE_BEFORE` ahead of a sink with the same key. [Other updates are kept whole](flink-updates.md).
- **A source that cannot go on waits for two checkpoints** before it fails. Otherwise the rows before a drop would never be committed.
- **`FOR SYSTEM_TIME AS OF` was built and taken out.** A union of a table then and now gave the old rows twice. The likely cause is that Flink 2.1's logical scans are equal if their names, types and hints are. So the time is a hint.
- **Flink holds a delete that has only its key to `NOT NULL`.** The sink now asks for whole deletes if its table has such a column.
- **Flink applies every filter again.** Floats and UUIDs are not pushed down, because it compares them otherwise than the core does.

## Kafka Connect

A task commits before Connect does, and skips what the table's offsets cover. Seeking to those offsets would be quicker, but a transform may choose the table, so a task cannot know them when it starts.
Skipping would silently drop the records of a topic that was made again, so the table also keeps each partition's newest timestamp and [its topic's id](connect-worker-fields.md).

The first version threw `RetriableException` in an outage. If the next commit failed too, Connect would go back to its committed offsets and yet deliver the held records first, and those in between would be skipped.
That was found by reading, and not reproduced. A task now drops such records, and fails its next commit to have them read again.
