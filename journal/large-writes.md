# Smaller files from large writes

A load was 1.35 to 1.8 times the size of pyarrow's with zstd. It was written with Snappy, and its files were too large for compaction ever to rewrite.

## Options

These are bytes a row in one row group of 130,000 rows, written by pyarrow with pages of 64 KiB.

| | Snappy | zstd | zstd, no dictionary | zstd, delta | zstd, split streams |
|---|--:|--:|--:|--:|--:|
| A rising number | 6.06 | 2.99 | 1.04 | 0.01 | 0.06 |
| A rising time | 7.20 | 4.30 | 2.34 | 1.91 | 2.31 |
| A random float | 8.16 | 7.82 | 6.30 | | 6.13 |
| A price | 2.28 | 2.11 | 3.16 | | 5.53 |
| A skewed text | 1.82 | 1.35 | 3.24 | | |

We expected delta encoding to matter most. But over all 12 columns, zstd took 62 bytes to 40, dropping the useless dictionaries took that to 34.3, and delta only to 32.8.
Engines differ in the encodings that they read, as [imported files have shown](bugs/imported-booleans.md), so **no new encoding is used.**

A write is large once it has held 8 MiB of rows. It then takes zstd, unless the table's property `compression` says otherwise. Each of its row groups also samples each column that is not nested, and drops the dictionary if Chao's estimate says that over half of the values differ.
A smaller write is encoded as before. A compaction of mostly changed rows keeps Snappy, since its files are soon rewritten.

## What each gains

These are MB. The rule was chosen on other rows of the first kind, and was not changed after the other three were seen.

| | Before | zstd alone | Dictionaries alone | Both | pyarrow with zstd |
|---|--:|--:|--:|--:|--:|
| A million rows of 12 columns | 63.8 | 40.2 | 58.3 | **35.0** | 35.5 |
| 30,000 rows of 500 columns | 45.0 | 36.5 | 37.7 | **29.1** | 33.1 |
| Long texts, of Python's source | 4.1 | 2.8 | 4.1 | **2.8** | 2.8 |
| TPC-H's `lineitem` at scale 0.1 | 19.9 | 16.0 | 18.7 | **14.3** | 14.7 |

The aim was 0.9 times pyarrow's, and only the wide rows meet it. The others are at 0.97 to 1.0.

In single runs of a lightly optimised build on a busy machine, zstd alone took 1 to 18% more processor time to write. A scan took about the same, but 18% more for `lineitem` and 40% more for the wide rows. The sampling was not timed in an optimised build.
PyIceberg, DuckDB, ClickHouse, Trino and Spark each read a load of 150,000 rows of the first kind rightly, in one check by hand.
