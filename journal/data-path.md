# Rows to Parquet and back

The same writer must serve a stream's 1,000 rows and a load larger than memory, and the bucket trait has no multipart upload.

## The unit of work is a row group, not a file

| Option | Verdict |
|---|---|
| One `ArrowWriter` for each partition | One core for an unpartitioned load: 2.0 s below |
| A thread for each column | Not tried. Bounded by the widest column, and most tables have one |
| A whole file for each thread | Not tried. Holds a file's worth of undecoded rows for each thread, and must guess the compressed size |
| **Encode row groups apart, then join them into files** | Chosen. Files are cut by their real size, and rows keep their order |

The reader mirrors it: footers far ahead, then up to 16 row groups at once, delivered in order. It is our own and not DataFusion's Parquet
source, because it must match by field id, count row ids across skipped row groups, and go through our retries and hedging.
A scan or a delete needs only DataFusion's expressions, so it makes no plan, and an append touches none of DataFusion.

`cargo run --release -p ledgerline --example data_speed`: 10 million rows of 6 columns, a bucket in memory, medians of 5. The 32-core machine was shared,
with a load average of 74 to 89, so trust the CPU column over the wall times. "Plain" is the `parquet` crate with Snappy and no table. At 984a29b:

| | Write: wall | CPU | Read: wall | CPU | Size |
|---|---|---|---|---|---|
| plain, 1 thread | 2,010 ms | 2.01 s | 984 ms | 1.04 s | 268 MB |
| plain, 16 threads and files | 309 ms | 2.56 s | 190 ms | 1.27 s | 272 MB |
| table, Snappy | 377 ms | 2.96 s | 244 ms | 1.15 s | 289 MB |
| table, zstd | 591 ms | 3.31 s | 288 ms | 1.31 s | 175 MB |
| table, Snappy, 32 partitions | 967 ms | 5.84 s | 277 ms | 1.00 s | 307 MB |

The aim was 1.2 times plain. Against 16 plain threads the table takes 1.16 and 0.91 times the CPU, but 1.22 and 1.28 times the wall time, which is a miss.
Two earlier runs gave wall ratios of 1.30 and 1.56 for the write, and 2.30 and 1.21 for the read. In the run with 2.30 both sides threw each batch away,
which probably lets plain reuse one warm buffer while the table's read-ahead touches new pages. The example now keeps the rows, as `to_arrow` does.

Staging 1,000 rows took 0.77 ms of CPU against 0.22 ms plain. Planning a scan of 1,000 files, with its condition parsed, took 0.25 ms.

Snappy is the default only because the aim is stated against plain Parquet. zstd made the files 39% smaller for 12% more CPU, so a large table should set it.

Splitting by partition, and matching an upsert's keys, first ran on the caller's task (b2f96a4) and then on the pool (4c48405). The partitioned load went from 1,150 to
967 ms and an upsert of a million keys from 1,130 to 511 ms, but a run in between, on a busier machine, gave 1,900 and 1,390 ms for the new code. The gain is not established.
The change stays because it keeps that work off the threads that commit.

## Parquet's decoder does not notice damage

A test flips bits in every byte of a small file. At byte 184 the decoder returned no rows and no error. Counting each row group's rows fixed that, but a
flipped value still came back as a value.

| Option | Verdict |
|---|---|
| A checksum of the file, in the commit | Checks nothing when only some columns are fetched |
| Parquet's page CRCs | The `parquet` crate's writer has no setting for them, and they leave out the footer |
| **A CRC for each column chunk, and one of the footer, in the footer's metadata** | Chosen. A reader fetches whole chunks anyway, and other engines ignore it |

Now every flip outside the four leading magic bytes, which nothing reads, gives a corruption error.

## DataFusion's numbers

`delete("p = 12345678901234567.89")` deleted nothing from a decimal column that held that value: the literal is a float by default. The setting that makes
literals decimals also makes `n / 3.0` a decimal division with few digits. So at first a literal stayed a decimal beside a decimal, and was a float elsewhere.
That was wrong three ways: `g = 0.1` missed a 32-bit float, `id IN (9007199254740993, 0.5)` matched its neighbour, and a `CASE` of literals reached a decimal column through a float.
Now a literal is exact except beside a float, whose width it takes, and in a division or a function.
And `update({"n": "n * 4"})` stored 0 for 2^62, as integers wrap by default. Both were found by trying the Python package by hand, and no test had come near them.

A filter goes into the log with an overwrite or a serializable write, so its size and depth are capped. That came from reasoning: a condition of thousands of
ORs would nest deeper than MessagePack decodes, and one such record would make a segment unreadable.

## On a store, waiting was the cost

The figures above are from memory, where only the processor counts. `make bench-lineitem` uses the store, with 12 million rows on a quiet machine.

| | Append, ms | Open and scan, ms |
|---|---|---|
| At first (80c2970) | 3,128 | 1,089 |
| Row groups fetched ahead of their turn, 32 at once, and uploads in parts of 8 MiB (015e49d): with 8 network threads; with malloc tuned | 2,801; 3,000 | 533; 457 |
| Each large upload to the idlest endpoint (aaaebc9, measured at 819a4e2) | 2,006 | 595 |

A row group's fetch takes longer than its decoding, so 16 at once had left the cores idle. I expected uploads in parts to do as much for the append, as one
request carries only 80 MB a second, and they did next to nothing. The first four uploads all went to one node of the store, by a rule that was made to save
a quiet writer connections. The last row is not that change alone: the store became faster meanwhile, and the append no longer includes opening the table.
