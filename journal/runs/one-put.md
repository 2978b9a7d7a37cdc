# The main job, from collapse to one put

These runs were on the machine of [the performance page](../../docs/performance.md#method), with nothing else on it. Two builds took turns in each series.
Waits are p50 / p99 in ms, and dollars are for a million commits. Every run passed its check, except where this says otherwise.

## The bucket client's budgets and its own connections

`418047c8` has thin clients, carried files and two-round transactions. `2997f5a3` adds the new bucket client, which also hedges large segments.
There are three runs of 12 s each, on a history of 20,000 commits. So first calls are 11% of `storm`, and count for more than they do in a full run.

| | `418047c8` | `2997f5a3` |
|---|---|---|
| `storm` | 87 / 344, 100 / 304, 99 / 344; $3.4 to $3.6 | 67 / 287, 63 / 273, 64 / 289; $4.3 to $4.4 |
| its warm p99 | 284, 269, 317 | 149, 111, 122 |
| `corvid` | 126 / 2,165, 104 / 328, 107 / 329; $19 to $21 | 98 / 299, 104 / 444, 104 / 414; $21 |
| `tenfold` | collapsed, 379 / 10,251, 241 / 4,522 | collapsed, 160 / 2,432, 160 / 2,512 |
| `tenfold-lake` | over 27,000 of 30,000 unsaved each time | the same |

In the runs that collapsed, writers took live relays for dead and posted to inboxes. [Busy relays](../busy-relays.md) has the cause.

## Receipts, the beacon, and five copies of a busy segment

`423875ec` adds those, with one-round looks and the store's handling of large puts. This series does not tell their gains apart: each one's own page does, in simulated time.
Each cell is one run, of 10 to 27 s.

| | `2997f5a3` | `423875ec` |
|---|---|---|
| `storm` | 66 / 256; warm 130; $3.5 | 53 / 183; warm 96; $3.7 |
| `corvid` | 91 / 283; transactions 359; $19 | 73 / 226; transactions 286; $12 |
| `tenfold` | 3,094 / 10,925; then 2,709 unsaved | 126 / 2,337, and 310 after the start; then 287 unsaved |
| `tenfold-lake`, saved a second | 199 | 1,820 |
| `ceiling` at 2,000 a second | 8,013 unsaved | all saved; 874 / 2,139 |
| `ceiling` at 700 a second | 271 / 774 | 104 / 412 |
| `transactions` | 4,745 unsaved | all saved, but only 2,541 a second; 1,105 / 3,455 |
| the same with 20 rows | 968 unsaved | 2,959 a second; 189 / 1,245 |
| `transactions-pair` | 158 a second | 1,473 a second; 184 / 581 |
| `storm-bucket` | 291 / 624; $18 | 357 / 732; $17 |
| `storm-harsh` | not yet built | 70 / 289 |

The host starved the machine during the last three runs of `423875ec`: `storm-bucket`, `storm-harsh` and the second `tenfold`.
Both builds' runs of `failover` were void, because the runner started relays that were due after a shortened run's end. That is mended.

## Beside 0.1.0

`41b104c` and `60b7344f`, three runs each, on a history of 50,000 commits. `storm` and `corvid` ran for 30 s, and `tenfold` for 20.
In `60b7344f` a writer pinged a silent relay only once, which may flatter `tenfold`.

| | `41b104c` | `60b7344f` |
|---|---|---|
| `storm` | 107 / 477, 108 / 469, 108 / 517 | 52 / 156, 53 / 145, 51 / 175 |
| its warm p99 | 223, 214, 234 | 119, 103, 173 |
| its first calls' p99 | 571, 637, 759 | 231, 185, 205 |
| its bill | 9.37, 9.50, 9.32 | 3.29, 3.36, 3.43 |
| `corvid` | 139 / 468, 135 / 450, 136 / 513 | 68 / 247, 69 / 221, 68 / 191 |
| its warm p99 | 239, 226, 227 | 202, 254, 159 |
| its transactions' p99 | 849, 958, 671 | 329, 278, 275 |
| its bill | 24.03, 23.86, 24.25 | 11.46, 11.12, 10.99 |
| its readers' requests a read | 48, 49, 49 | 11, 12, 12 |
| `tenfold`, unsaved of 60,000 | 53,024, 54,331, 52,640 | none |
| its waits | endless | 331 / 2,547, 378 / 4,637, 382 / 2,117 |
| its bill | 29, 43, 31 | 1.79, 1.77, 1.83 |

In `tenfold` the store's own put had a p99 of 413 to 871 ms, against its profile's 160, with half the cores idle. Its five nodes write to one disk, which is the likely limit.
Shorter runs, in which the put kept to its profile, had a p99 of 310 to 450 after the start. First calls took over a second even then: a cold writer makes about eight calls to a relay.

## With the pings mended

`1590a8fd` and `be8c8ed1` differ by one check of upserts, so they count as two runs of one build. The history is 50,000 commits.

| | `1590a8fd` | `be8c8ed1` |
|---|---|---|
| `storm` | 53 / 176; warm 152; first 201; $3.45 | 53 / 148; warm 112; first 187; $3.35 |
| `storm`, no hedging | 94 / 315; $1.12 | 91 / 332; $1.05 |
| `storm-harsh` | 53 / 162 | 53 / 170 |
| `corvid` | 68 / 181; warm 147; transactions 244; $11.07 | 66 / 183; warm 144; transactions 269; $11.16 |
| `failover`, 45 s | 68 / 311; transactions 481; gaps 0.30 and 0.36 s | 68 / 256; transactions 463; gaps 0.31 and 0.29 s |
| its first reads' p99 | 863 | 839 |
| `ceiling` | all saved; 200 / 1,724 | all saved; 516 / 1,995 |
| `tenfold-lake`, 15 s | 7,245 of 45,000 unsaved; 26 cores busy | 4,809 unsaved; 25 cores busy |

Three single runs of `be8c8ed1` were on another machine of 32 cores, with the first beside the other two:

- `quiet` had a median of 1.45 times one put's, against a limit of 1.25.
- `scale flood` on one table took 13,000 commits a second for each core of the relay, against a goal of 40,000. The same trial gave 15,300 before thin clients and carried files, with other settings and on a busy machine.
- Over 2,000 warm tables it took 3,200 a core, against a goal of 8,000.

3,280 fresh seeds of the simulation ran on that build, of every kind but the sinks', and 2,440 of them with carried files. [One failed](../bugs/board-under-a-still-clock.md).
