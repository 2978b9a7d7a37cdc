# After sessions, relayed reads and subscriptions

These runs were on the machine of [the performance page](../../docs/performance.md#method), with a history of 50,000 commits. Waits are p50 / p99 in ms, and "put" is the p99 of the store's own put, whose profile gives 160.
Every run passed its check. The host took a few percent of the processors in most of them.

## `tenfold`, in turn

Three runs of 20 s each. All commits were saved.

| | `84368df1` | `9dfab0ed` |
|---|---|---|
| The whole call | 413 / 4,780, 363 / 10,166, 336 / 1,829 | 124 / 3,133, 125 / 2,428, 127 / 2,428 |
| First calls' p99 | 1,703, 11,477, 2,123 | 354, 369, 293 |
| Put | 1,018, 544, 484 | 715, 768, 629 |
| Cores of relays; of writers | 1.9 to 2.1; 5.0 to 5.6 | 1.3 to 1.4; 3.5 to 3.7 |

The tail did not move. `dd` wrote 12 GiB to that machine's disk at 372 MB/s, and the store [needs more than that](../store-write-once.md).
To test this, one more run kept the store's folders in memory. **That is a kinder store, so it is no run of `tenfold`.** It gave 100 / 278, a warm p99 of 209, and a put of 225.

## The other workloads

The first column is a build between those two, from before a relay spaced its looks and sent a burst's packs once. Its runs marked * had a store that could acknowledge a large put before its sync, which may flatter them.

| | The build between | `9dfab0ed` |
|---|---|---|
| `storm`, 60 s | 52 / 134; warm 114; $3.02 | 51 / 187, warm 178; 51 / 132, warm 114 |
| `subscribers` | 30 s: 250, and writers 167 * | 60 s: 276 and 277, and writers 171 and 198 |
| `corvid` | 30 s: 65 / 183; warm 151; transactions 240; $10.40 | 60 s: 63 / 358, and 722 in its worst 5 s; $9.66 |
| `tenfold` | 9,110 unsaved, put 2,953; then 124 / 4,928, put 1,070 * | above |
| `tenfold-lake`, 20 s | 2,636 unsaved, put 962; then 827 / 2,900, put 371 * | 216 / 4,765; put 1,282; 24 cores busy |
| `ceiling` | 1,167 unsaved | 2,096 / 4,724 |
| `transactions` | 11,272 unsaved; put 365 * | all saved, 2,749 a second; put 541 |
| `transactions-pair` | | 5,793 unsaved, 1,129 a second; put 590 |
| `scale flood`, for each core | 28,700 on one table; 2,600 over 2,000 | |
| `fleet-tenth`, 20 s | 140 / 313; warm 277; transactions 399; first reads 296; subscribers 566; $21.70 * | |

**Three figures are worse than [before](one-put.md), and none has been traced.** `ceiling` had a p99 of 1,724 to 1,995, `transactions-pair` saved 1,473 a second, and a flood over 2,000 tables took 3,200 a core.
Nor is it known what slowed that run of `corvid`, whose store kept to its profile.

One run of `changes` for 45 s was on another machine, beside other work. It saved everything at 217 / 2,766 and $2.91, with a put of 1,014.

## With the last changes to upkeep

These are of `ed2913fd`.

- `corvid` gave 62 / 163 and 60 / 162, with warm p99s of 135 and 128, transactions at 227 and 222, and $9.47 and $9.61. The host took almost nothing in these two, so it is the suspect for the run above.
- `changes`, for 45 s, saved everything at a p99 of 1,313 and $3.63. Scans took 1.41 times as long as at rest, and the put was 443.
- `tenfold-changes`, for 30 s, left 5,981 unsaved. Its backlog reached 15 million keys, over 1% of reads never ended, and the put was 443.
