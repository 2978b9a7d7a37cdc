# What the fixes cost

Each file of [bugs/](bugs/README.md) gives its own cost. This is their sum, from `9bf93ca` and `a0a2f8a` in turn, three times, on one otherwise idle machine of 32 cores.
Runs took 30 s, and `storm`'s history had 100,000 commits. Waits are of the whole call, in ms. Every run saved all that it was offered, and passed its check.
The fixes that followed `a0a2f8a` were not timed.

| | `9bf93ca` | `a0a2f8a` |
|---|---|---|
| `storm`: p50 | 97, 98, 97 | 100, 100, 100 |
| p99 | 339, 372, 334 | 390, 394, 438 |
| $ a million commits | 8.49, 8.55, 8.49 | 8.76, 8.49, 8.81 |
| `storm-bucket`: p99 | 608, 626, 676 | 709, 830, 726 |
| a first commit's p99 | 791, 859, 905 | 1,027, 1,074, 1,020 |
| $ | 21.6, 21.7, 21.7 | 21.8, 22.0, 21.8 |
| `corvid`: appends' p99 | 364, 375, 360 | 457, 472, 432 |
| transactions' p99 | 557, 810, 568 | 666, 772, 870 |
| $ | 17.4, 17.3, 17.3 | 18.3, 18.2, 18.4 |
| analysts' MB | 218, 215, 215 | 305, 304, 315 |
| Processor seconds for all three | 952, 969, 1,006 | 1,141, 1,141, 1,142 |

So the p99 rose by about a fifth, the bill by up to 6%, processor time by 18%, and a writer's memory by half or more, to at most 7 MB. Which fix cost what was not measured.
The machine's cores waited for its host's for 21, 9 and 39 s in the old build's runs, and 111, 62 and 9 s in the new one's.

One difference flatters the new build. In its `corvid` runs vacuum expired nothing (`vacuum.did_nothing`). The likely cause is that the benchmark backdates its history,
and retention now [runs from when a commit landed](bugs/D14-lifetimes-end-early.md). The benchmark now shows its cleaners the history's own dates, which it did not in these runs.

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
