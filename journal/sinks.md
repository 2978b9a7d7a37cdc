# Flink and Kafka Connect, exactly once

[docs/engines.md](../docs/engines.md#streaming-sinks) says what it does. The options that lost were ruled out by reading the sinks' source, and were not built.

## The problem

Both sinks write their place into each snapshot's summary, and on resuming walk back through the snapshots to find the last. The catalog dropped summaries.
For Spark that was enough, since it sends a batch again and the log knows its number. Flink cannot: once a checkpoint is committed it deletes the manifests that list its files.
And Kafka Connect's place is a map of offsets, by which it decides which files are new.

## Where the summary is kept

| Option | Trouble |
|---|---|
| In the catalog's cache | It may be lost at any moment, and is not atomic with the commit |
| In every commit, found by reading the log back | A paused sink on a hot table would read millions of commits, and then find them expired |
| In the table's properties | Each commit would be a change of definition, and those conflict |
| Made up from the writer's name and sequence | Works for Flink's number, not for a map |
| **A `bookmark` in the change, and the last of each writer in the state** | One more field in the format. The state grows by a summary for each writer, for ever |

A load shows each bookmark as an empty `append` at the root of the history, so that the ids by which streams keep their places do not move.

## What the sequence is

The first plan was Flink's checkpoint id, and the sum of Kafka's offsets. Both could lose rows, because the log answers a low sequence with "saved already".
A Flink job that is started afresh under a fixed job id counts from 1 again. And offsets `{0: 5, 1: 3}` have a lower sum than `{0: 10}`, and yet cover files that the other does not.

Kafka's sink really relies on Iceberg's rule that `main` has not moved, which we ignore so that 300 commits a second can land. So the catalog gives each writer that rule for its own commits only:
it numbers them one by one, and refuses one whose parent is older than the writer's last.

A second copy of a checkpoint is a new snapshot, and may be built after the first was saved. Then the log refuses the files, which it has seen. A checkpoint of upserts may bring no file that joins the table
(deletes alone, or files that were written again), so the name of one of its delete files is remembered too.

## Small things

- Flink keeps manifests of uncommitted files under `write.metadata.path`, which for us is a folder that cleanup deletes after a day or two. A job never reloads that property, so it is given `flink.manifests.location`.
- Iceberg 1.12's sink needs a class that Kafka 4.4 has moved, so the test runs 4.1. Flink runs embedded, and without its optional Dropwizard metrics.
