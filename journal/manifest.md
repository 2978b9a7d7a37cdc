# Listing ten million files

## The problem

A hot table is checkpointed about once a second, and may hold ten million files. Three things pull apart:

- a checkpoint must write what changed, even when removals are scattered over the whole table;
- a new process must plan by a column that follows load order, **and** by a partition that does not;
- a commit removes files by id alone, so a checkpoint cannot know which partition a removed file was in.

The first manifest (`0a24c59`) was one piece that every checkpoint rewrote. It existed to fix the interface, and was
not measured. The present one is `6cb7186`.

## Options

| Option | Verdict |
|---|---|
| A B-tree by id, copied on write | Not built. 100 scattered removals rewrite 100 leaves, each level is a round trip, and cleanup must compare trees. |
| Pieces by partition | Not built. A removal by id cannot find its piece, and a second's new files touch hundreds of pieces. |
| Tiles over both id and partition | Not built. Either filter reads about the square root of the blocks, so ten times the files cost three times the bytes. |
| Runs by id, in one order | Measured below: a partition filter reads everything. |
| **Runs by id, the large ones also in order of partition** | Chosen. |

Storing entries twice sounds wasteful, but it is about 45 bytes more for each file. A run decides for itself: it keeps
the second order only if its blocks' partition ranges overlap. A table partitioned by day never pays.

Removals are a set of ids beside the runs, and dead rows are a set of the same kind. The first sketch had one
bitmap for each run, but 100 scattered removals then rewrite up to 40 bitmaps of up to 32 KB. Layers write only the new ids.

Every piece is named in the root. That limits a question to two rounds, and it lets cleanup tell which pieces are
in use without reading any.

## Measurements

`cargo run --release -p ledgerline-manifest --example scale -- FILES`. The files do not exist. Each has eight columns,
and a random partition of about 1,000 files. The bucket is in memory, with gets delayed by 20 ms (80 ms at p99) and
90 MB/s. Times are medians of 40 plans with an empty cache, on one thread of a machine that was busy compiling. They cover the
manifest only, and not the opening of the log. Counts and bytes include hedged copies.

One million files, planning by partition. The rows that lost were made by changing one constant, or by skipping the sort.

| Shape | ms | Gets | Read | Written while loading 10,000 files: mean, worst |
|---|---|---|---|---|
| One order only | 590 | 66 | 57 MB | 1.9 MB, 11 MB |
| Runs of up to 32,768 | 116 | 69 | 2.2 MB | 2.2 MB, 3.3 MB |
| Blocks of 256 | 85 | 12 | 0.51 MB | 4.4 MB, 25 MB |
| Blocks of 4,096 | 82 | 12 | 1.3 MB | 3.6 MB, 20 MB |
| **Blocks of 1,024, runs of up to 262,144** | 78 | 12 | 0.49 MB | 4.0 MB, 23 MB |

I expected smaller blocks to read less. They do not: the index grows by what the blocks save.

The chosen shape, in two runs:

| | 1 million | 10 million |
|---|---|---|
| Plan by load order | 47 and 46 ms, 2 gets, 70 KB | 52 and 49 ms, 2 gets, 72 KB |
| Plan by partition | 80 and 78 ms, 12 gets, 0.49 MB | 112 and 114 ms, 98 gets, 3.9 MB (worst 6.2) |
| Peak memory of a new process that plans by partition | 11 MB | 17 MB |
| Root, after loading; at the end | 1.3 KB; 5.4 KB | 4.1 KB; 12 KB |
| Checkpoint of 300 small files that are soon compacted | 1 put; median 32 KB, mean 114, worst 584 | 1 put; 32 KB, 116, 597 |
| Checkpoint of 100 scattered removals | mean 0.2 KB, worst 17 | 0.2 KB, 15 |
| Checkpoint of 10,000 scattered dead rows | 1 put; mean 213 KB, worst 4.7 MB | 1 put; 324 KB, 6.8 MB |
| With 3 million of those: plan by load order | 113 and 114 ms, 0.27 MB | 114 and 110 ms, 0.30 MB |
| With 3 million of those: plan by partition | 177 and 186 ms, **7.0 MB** | 209 and 316 ms, **11.5 MB** |

The puts are for pieces. The root and the hint come on top.

## What is still weak

- A plan by partition takes two gets for each run, so it grows with the table: 1.40 and 1.46 times as long at ten times the
  files. That is only just inside the goal of 1.5, and at a hundred million files runs would have to be larger.
- Writing is proportional on average, not each time. The largest merge wrote 23 MB, and took 1.4 to 3.5 s of one core.
- The last row missed the goal of 5 MB. The next section is about that.
- A removal reads its block, which keeps the totals exact and makes a wrong removal harmless. 100 scattered ones cost 87 gets.
- Roaring's `remove_range` shifts a vector once for each container that it empties, which is quadratic. Reading its source
  showed that before any measurement did, and `ranges.rs` walks stretches instead.

## Three million dead rows

A partition's thousand files lie all over the row ids, and a layer's chunks held 16,384 dead rows each. So a plan read every chunk.
The figures are medians from `ledgerline-bench scale files --scattered`: a new process, a million files, the `s3` profile.

| | Read | GETs | ms | ms with no dead rows |
|---|---|---|---|---|
| Chunks of 16,384, in Roaring (80c2970) | **6.6 MB** | 68 | 348 | 257 |
| Chunks of 256, and up to 2 MB read to save requests (6b3a9e9) | 4.1 MB | 468 | 536 | 254 |
| **Chunks of 1,024 in Rice's code, and up to 3 MB** (aba8b22) | 4.6 MB | 69 | 407 | 282 |

The last row is from a busy machine, and the others from a quiet one. The second met the limit and was the worst of the three. Four hundred requests on new connections take longer than 2.5 MB do, and
cost more. The limit counts bytes, but the reader waits for time.

So the set itself had to shrink. Roaring spends two bytes on a scattered id, where the gap from the one before holds about ten bits. With
Rice's code the three million take 4.1 MB and not 6.4, which lets the same budget bridge nearly every gap. Checkpoints that merge a layer write a third
less too. A chunk whose ids are dense, or in long stretches, stays in Roaring.

The small chunks stay, because they are what bounds a plan when there are many more dead rows: it then takes the chunks of its own files, in a
request each. The price is decoding id by id, where Roaring was copied. With ten million files the same plan is still over 5 MB, at 7.5, of which the runs take 2.3.

I tried to bring that under 5 MB by the budget alone (one constant, at `cfe207e`; 15 plans each, side by side on a busy machine).

| Ten million files, by partition | Read | GETs | ms |
|---|---|---|---|
| **Up to 3 MB read to save requests** | 7.6 MB (worst 7.7) | 139 | 395 |
| Up to 0.3 MB | 4.9 MB (worst 5.02) | 561 | 470 |

It gets there on average, a fifth slower and at four times the price, so the budget stays. The thousand files touch about 850 of 2,900 chunks, and only dead rows
kept in order of partition would change that. A delete names rows by id alone, so a checkpoint would have to look up the file of every one.
