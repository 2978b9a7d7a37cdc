# What the fixes cost

Each file of [bugs/](bugs/README.md) gives its own cost. This is their sum, from `9bf93ca` and `a8c2f0b` in turn, three times, on one otherwise idle machine of 32 cores.
Runs took 30 s, and `storm`'s history had 100,000 commits. Waits are of the whole call, in ms. Every run saved all that it was offered, and passed its check.

| | `9bf93ca` | `a8c2f0b` |
|---|---|---|
| `storm`: p50 | 98, 97, 96 | 106, 105, 108 |
| p99 | 331, 319, 375 | 460, 402, 417 |
| $ a million commits | 8.34, 8.44, 8.75 | 9.50, 9.34, 9.31 |
| `storm-bucket`: p99 | 702, 624, 625 | 867, 847, 710 |
| a first commit's p99 | 921, 806, 821 | 1,169, 1,158, 1,089 |
| $ | 22.1, 21.6, 21.5 | 23.0, 22.8, 22.6 |
| `corvid`: appends' p99 | 356, 359, 353 | 460, 455, 462 |
| transactions' p99 | 781, 621, 632 | 767, 704, 807 |
| $ | 17.4, 17.0, 17.4 | 24.5, 24.2, 24.5 |
| analysts' MB | 212, 210, 213 | 315, 320, 328 |
| Processor seconds for all three | 403, 404, 393 | 616, 594, 619 |

So the p99 rose by about a quarter, processor time by half, and a writer's memory about twofold, to at most 7.4 MB. The bill rose by 5 to 10% on one table, and **by 41% on 2,000.**
Which fix cost what was not measured. But at `a0a2f8a`, before [witnesses](bugs/bookmark-put-back.md) added a put to every segment, `corvid` cost $18.2 to $18.4.

With relays both builds miss the workloads' limits on an append's p99 and on the bill, and in `corvid` on a transaction's p99. With the bucket alone the old build met its limits in two runs of three.
The new one missed those on an append's and a first commit's p99 in all three, and on the bill in two. Vacuum did nothing in two of the old build's nine runs, and in one of the new one's.

## Changes

`changes` on 100 million rows, with `--set changes.rest_s=10`, in turn and three times on an idle machine of 32 cores. This is the case of [H5](bugs/H5-reads-under-upserts.md).
`f6bd3e6` is from before [witnesses](bugs/bookmark-put-back.md), which add to the bill.

| | `9bf93ca` | `f6bd3e6` | Its limit |
|---|---|---|---|
| Changes not saved, of about 36,000 | 13,232, 10,480, 18,660 | none | |
| A change's p99 | | 291, 296, 316 | 160: **missed** |
| Reads | none of the latest version ended | all 1,329, 1,323 and 1,364 were right | |
| p99 of a read of the latest version | | 663, 538, 581 | 400: **missed** |
| A scan under load, over one at rest | | 3.07, 2.52, 2.92 | 1.5: **missed** |
| Analysts' MB | 7,466, 8,882, 13,557 | 939, 942, 932 | |
| Their growth | | 1.09, 1.05, 0.98 | |
| $ a million commits | 8.51, 8.14, 9.11 | 9.15, 9.30, 9.25 | |
| Cores | about 31 | about 11 | |

## Since those runs

The fixes after `a8c2f0b` were not timed together. None adds a request to an append. These cost the most:

- [Reads of a long imported file](bugs/parts-of-large-imports.md) fetch whole parts to check them, so one narrow column takes several times the bytes.
- [Rows from a generator or a reader](bugs/buffer-filled-again.md) are copied once. [The offsets of all rows from Python](bugs/panic-at-a-malformed-dictionary.md) are checked once.
- [A merge that only inserts, or has conditions](bugs/merge-left-a-key-unclaimed.md), runs its source twice.
- [Groups of a join](bugs/false-key-of-groups.md) may be planned twice, and sorts that were wrongly left out are run. [Groups of sorted rows](bugs/rank-taken-for-a-key.md) may be sorted again.
- [Java clients](bugs/stream-in-another-table.md) are shown about twice the snapshots, and their current one's id is not the version. Each of their loads also [reads and writes notes of places](bugs/stream-that-plans-ahead-repeats.md).
- [A statement with a sort key that it does not select](bugs/sort-key-printed-alike.md) is optimised twice. [A long float](bugs/float-in-a-decimal-column.md) becomes a decimal by way of text.
- [A transaction that another has overtaken](bugs/lost-verdicts-hid-commits.md) may read the lake log again. [A first read of many quiet tables](bugs/many-quiet-tables-swamp-a-gateway.md) takes a quarter to a half longer.

The format gained five optional things: [the times of a pin's versions](bugs/pin-of-a-lost-version.md), [checksums of an import's parts](bugs/damaged-long-import.md), [a data file's name and a set's checksum](bugs/object-in-the-place-of-another.md), and [the epoch of a writer's last batch](bugs/shut-out-and-expired.md).

In simulation, [a store that is full](reviews/lost-places.md#why-the-overloaded-stores-worst-seed-is-so-low) took 14% fewer commits at `97faaba` than at `9bf93ca`, and a crowd that found it so started over 10 s more slowly.

## The rules and the upgrade

`e26faa0a` and `1f945135` ran in turn, three times, for 20 s on 32 cores, with `--set history.commits=50000 --set drain_s=5`. Every run passed its check of answers.
The machine's host was short of processors in the first and third runs of the new build: they waited 690 and 113 s for them, where the other four waited 3 to 35 s.

| | `e26faa0a` | `1f945135` |
|---|---|---|
| `storm`: appends' p99 | 348, 360, 337 | 345, 366, 350 |
| $ a million commits | 4.55, 4.36, 4.36 | 4.33, 4.28, 4.29 |
| `corvid`: appends' p99 | 405, 422, 411 | 566, 437, 483 |
| transactions' p99 | 583, 610, 584 | 840, 587, 670 |
| `tenfold-lake`: appends' p50 | 2,780, 753, 615 | 11,617, 1,903, 2,500 |
| p99 | 11,665, 2,080, 1,389 | never, 9,063, 7,444 |
| commits not saved, of 60,000 | 60, 0, 0 | 26,900, 0, 0 |

`storm` is unchanged. **`corvid` and `tenfold-lake` may be slower.** In the one undisturbed run, `corvid`'s p99 was 6% above the old median, and `tenfold-lake`'s was within the old build's wide range. That has not been traced.
