# Spark on the core

Through the Iceberg catalog, Spark's merge rewrote whole files, and landed 0 times of 5 beside one upsert a second of other keys. A query's tables were read apart,
and a stream could not resume after 10,000 commits. So Spark got a catalog over [the Java library](jvm.md).

## What Spark does not say

| It does not say | Options | Chosen |
|---|---|---|
| Which scans are one query | A session extension, which every user must configure. Or the tracker under which the optimizer runs | The tracker. Subqueries are optimized first and may ask for sizes, so a snapshot is provisional until splits are asked for |
| That an append is a merge, as it is if it only inserts | Take it for an append, so that two such merges both insert a row. Or take any append that reads its own table for a merge | The second |
| Which rows a stream's batch holds | Its number as the sequence. Or its number and a hash of its offsets, from the checkpoint | The hash. A checkpoint that is one batch old plans that number again with more rows, which would pass for a replay |

The first and last use Spark's internal classes, so the jar is for 4.1 only. With either rule taken out, its test fails.

## Statements from workers

Staged changes by key could not serve: a table may have no key, and the driver would search again for rows that the workers had just read.
So a worker sends the ids and key hashes of the rows that it takes away, and the driver builds the draft that SQL's own merge would. The format is unchanged.

## Beside Iceberg's connector

`make bench-spark`, on the `s3` profile with no relay: Iceberg 1.12.0, Snappy for both, and one JVM with 8 tasks. A merge changes one row in 200.
The machine and its disk were shared, at load averages of 110 to 370, so the loads are rough. The table of 10 million rows is a single run.

| Seconds | Ours | Ours with a key | Iceberg | Iceberg, merge-on-read |
|---|---|---|---|---|
| Scan all of 10 million | 0.96 | 1.01 | 1.55 | 1.76 |
| Group two columns | 1.06 | 1.61 | 1.15 | 1.57 |
| Filtered scan | 0.61 | 0.61 | 1.00 | 1.06 |
| One row | 0.50 | 0.50 | 0.99 | 1.09 |
| Merge | 1.99 | 2.17 | 9.90 | 3.87 |
| Merge into 4 million | 1.56, 1.63, 1.47 | 1.57, 1.83, 1.65 | 5.10, 4.80, 5.78 | 2.85, 2.64, 2.82 |
| Scan that afterwards | 0.69, 0.81, 0.69 | 0.76, 0.69, 0.74 | 0.91, 0.88, 0.88 | 0.86, 0.86, 0.90 |
| Load 4 million | 1.68, 1.71, 3.49 | 3.14, 3.68, 6.45 | 2.19, 4.53, 5.44 | 2.50, 3.59, 2.86 |

A merge takes a third of Iceberg's default, and 0.55 to 0.59 of its merge-on-read.

The worst gap was a load into a table with a key, which checks and claims every key: 10 million rows took 7.26 s, against 3.76 without a key and Iceberg's 4.12.
Workers now sort their hashes and send them as plain bytes, and the driver decodes the shares in parallel. Together that cut the key's cost from 3.5 s to 2.9 and 2.8 s; the parts were not timed apart.
The guess that sending and sorting were most of that cost was wrong, and the rest has not been profiled. Such a load took 0.8 to 1.4 times Iceberg's in five pairs, so it still misses 1.1.
It uploads 8 bytes of claims for each row. Claiming a range would spare that, but upserts of other keys in that range would then refuse it.

## Found only with real executors

Under Kryo every write failed, because a task's result was a Java record. The tests now use Kryo, and the drivers that they kill use Java's serialization.
