# Clustering by several columns

`sort-by` skips files for its first column only, and orders each compaction's output by itself, so on a growing table every large file still spans every value. Delta's users have Z-order for this.

## The order

| Option | Verdict |
|---|---|
| Z-order of the values' bits, as deltalake has it | Not built. A column with a narrower range loses: see the 1.000s below |
| Z-order of ranks | Not built. The curve jumps, and a file that holds a jump has wide bounds |
| A k-d tree with a leaf for each file | Not built. The writer cuts files by their encoded length, which is not known beforehand |
| **A Hilbert curve over ranks in a sample** | Chosen. Any stretch of it is compact, so files, row groups and pages all gain, wherever they are cut |

Ranks cost a first pass over the clustering columns.

## Keeping it up

The maintainer has to know which files were sorted together. I first meant to tell that from how their bounds overlap, but a constant column makes all files overlap for ever, and the sorting would never end.
Overlapping ranges of row ids fail the other way when a column follows load order. So the files of one sort carry a mark. It lies in their bounds, under an id that no column has, as a partition's value does, and so manifests needed no change.
Clusters then merge as small files do, into something three times the largest. In the planner's test, 200 files that come one by one are rewritten at most 4 times on average, and lie in at most 12 clusters.

## Beside deltalake 1.7

`bench/peers/clustering.py --scale 0.2 --target-bytes 800000`, one run: the share of the table's bytes in the files that a query for one value must open. `x` and `y` are random and spread alike, which suits deltalake best.
"Kept up" was loaded in 50 parts with a background compaction after each, and the others were rewritten once, whole.

| Columns | Ledgerline | Kept up | deltalake | Files of each |
|---|---|---|---|---|
| `x`, `y` | 0.146, 0.147 | 0.240, 0.241 | 0.279, 0.188 | 74, 74, 53 |
| `l_partkey`, `l_shipdate` | 0.173, 0.173 | 0.302, 0.356 | 1.000, 0.123 | 49, 50, 50 |
| `l_suppkey`, `l_extendedprice`, `l_shipdate` | 0.321, 0.327, 0.335 | 0.459, 0.503, 0.521 | 1.000, 1.000, 0.198 | 49, 50, 49 |

The first row flatters us, as more files skip better; the second shows what two columns give in 49. Where ranges differ, deltalake is better on one column and of no use on the others.
Spark's Z-order uses ranks, and was not run. A table that is kept up reads 1.4 to 2.1 times what a freshly clustered one does, which is the price of not sorting everything each time.
