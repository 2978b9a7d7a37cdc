# `INSERT`, `MERGE` and `changes` should cost what they change

## The problem

On 10 million rows of 12 columns, an `INSERT` of 1,000 read 120 MB, a `MERGE` of as many 450 MB, and their changes 510 MB. A merge of 30 million rows ran on about one core.
The aims were 0.15 s for the `INSERT` on a kept handle, 0.5 s and 10 MB for the `MERGE`, 0.25 s and 2 MB for the changes, and three times the speed on four cores within 4 GB.

The figures are from optimised builds through Python, on one node of our store with the `s3` latencies and no relay. The key is a random text, and the table was indexed by `compact`.
**The machine's load was six times its 32 cores,** so waits are long, and many requests are hedged copies. Trust bytes and processor time. `bench/peers/merges.py` repeats the same calls.

| 1,000 keys | Before: s; processor; requests; MB | After |
|---|---|---|
| `INSERT`, a handle's first | 0.96; 0.31; 677; 117 | 1.03; 0.24; 1,713; 9.2 |
| Its second | 0.91; 0.22; 650; 133 | 0.60; 0.08; 49; 21 |
| The median of the next five | 0.97; 0.25; 661; 124 | 0.46; 0.03; 41; 0.1 |
| `MERGE` with `SET *`, a handle's first | 2.7; 2.1; 2,692; 450 | 0.77; 0.24; 1,746; 10.5 |
| The mean of its second and third | 1.8; 1.4; 1,900; 196 | 0.63; 0.18; 1,070; 14.5 |
| Its fourth | 1.5; 1.3; 1,334; 153 | 0.52; 0.15; 1,029; 3.8 |
| `changes` of an upsert, on a new handle | 4.0; 2.0; 2,878; 511 | 2.1; 1.6; 3,945; 369 |

## Through each interface

These are of 500 keys, [on the tables and in the manner of the reads](ids-in-hindsight.md#through-each-interface), at a load of 57 to 115. SQL is Python's `lake.sql` on a kept handle, and the merge is by `SET *`. Java has neither statement.

| ms; processor ms; requests; MB | 20,000 rows | Beside the stream | 8 million rows | Beside the stream |
|---|---|---|---|---|
| `INSERT`, by SQL | 346; 37; 36; 0.78 | 588; 43; 66; 0.29 | 471; 27; 37; 0.11 | 656; 78; 87; 2.38 |
| `INSERT`, by the command | 564; 125; 62; 0.99 | 738; 150; 126; 2.74 | 1494; 214; 558; 2.72 | 1375; 334; 671; 7.27 |
| `MERGE`, by SQL | 269; 72; 30; 0.99 | 859; 170; 105; 2.45 | 554; 123; 611; 2.53 | 684; 176; 688; 3.36 |
| `MERGE`, by the command | 545; 162; 95; 1.41 | 1250; 248; 195; 2.92 | 1448; 260; 624; 3.09 | 1969; 323; 636; 7.31 |

The command is always a first call, so its `INSERT` makes a request for each key. On a kept handle the tags spare it those.

## The index

A lookup placed a key by a straight line, to within about a thousand entries. That saves a round for one key, but for 1,000 the windows and the gaps between them came to half of the index.

| Option | Bytes for a key | |
|---|---|---|
| Keep whole parts in the handle | 24 a row, once | Not built. It is 240 MB here, and nothing at a billion rows |
| **Fences at the end of each part** | 3 kB, and 64 kB a part | Chosen. They cost a round, so they are fetched only if they save 256 kB |
| **Two bytes of each hash, in the entries' order** | None, but for one absent key in 500 | Chosen. With the fences they are a filter that takes no time to build, and one sentence to specify |
| A Bloom filter of the same size | One in 750, by arithmetic | Not built |

The tags are 2 MB a part, so a one-off command must not fetch them. A handle does once a part has been searched in vain for 32 keys, which needs no hint from the caller. That is the 21 MB of the second `INSERT`.
I had not expected a `MERGE` of existing keys to fetch them too. But a key that is in one run is absent from the others, which is probably what the second and third merges paid for.

**The gain in bytes costs requests.** A first call makes one for each key, where it made 600 long ones. At S3's prices that is $0.0004 for 1,000 keys.

## The old rows of a merge

The join needs a row's key and id. The index has the id, and the source has the key. So if the plan reads nothing else of its target, the scan is replaced by those pairs, and no data file is opened.
The plan itself is unchanged, so a source's 7.25 still matches no 7. Keys that are floats are read as before. The same lookup shows which new keys are absent, so they are not sought again.

The other columns had been read only for their bounds, which spare the commit needless conflicts. Their files' bounds now stand in, and still tell partitions apart.
A serializable table, and one too small for an index, read them as before. A pass that redoes part of a merge bounds its rows by their keys alone.

## Where an `INSERT` still waits

It misses its aim. A trace showed twelve rounds of requests in a row: four to find the table's name and columns, four more to read the same two heads for its view, and one each for the upload, the index, the last insert's file and the commit.
The upload now runs beside the lookups, which the table above does not include. The first four rounds could go if a handle that knows the table to have a key began with the view. That was not built.

## A large merge

The input is 30 million rows of 12 bytes, merged into as many in a folder, with a tenth of the keys new and in no order. A profile put over half of the processor time on the caller's thread.
It hashed each key four times, and sorted three lists of them. Each batch is now hashed, bounded and shaped on any core. A row that is written back under its own key cancels there, so only one list is left to sort, and that is sorted on all cores.

| Four cores of the busy machine, `memory_limit="4GB"`, one run each | Seconds | Processor | Peak |
|---|--:|--:|--:|
| Before | 40.5 | 34.6 s | 2.2 GB |
| After, with `sql` only lightly optimised | 20.6 | 31.8 s | 2.0 GB |

The load fell from about 145 to 90 between them, so the waits prove little. **Three times the speed on four cores was not shown.** At 2 million rows the caller's thread still has 0.7 s of 2.7, which allows 2.3 times at most.
By reading, what is left there is gathering the hashes, and copying, encoding and packing the claims. The next step is to cut the keys into shards, each with its own claims.

The memory was never the join's alone. A statement keeps its source and each row's cause so that it can be redone, as far as the process's memory allows, and that ignored `memory_limit`. Keeping the source now goes by it. One that does not fit is not redone.

## Changes

An old row costs a page of 64 KiB and often a dictionary in each column, and 1,000 scattered rows touch most pages. No better lookup mends that: the index was a quarter of the bytes, and that quarter is gone.
`changes` now takes `columns` and `old_rows`, which read only what the caller uses. On 300,000 rows the changes of 1,000 keys read 34 MB, those of one column 19, and those with no old rows 0.3.

To give whole old rows for 2 MB, someone must have stored them. **That was not built.** The resolver would pay these same 370 MB for each 1,000 keys, and a heavy stream would have it read the whole table at every resolve.
The stored rows would also be one more thing for cleanup, erasure, backups and repair to know. It suits a table with few changes and several consumers.
