# After open parts and the lighter store

These runs were on the machine of [the performance page](../../docs/performance.md#method), with its commands. Waits are p50 / p99 in ms. Every run passed its check.
`ce99ea86` still had [a change to the coordinator's turns](../open-parts.md#a-coordinators-turns) that was then taken out. It acts only where transactions take over 600 ms, as in `ceiling` and `transactions`, and those have not been timed without it.

## In turn with 0.1.0

| | `41b104c` | `ce99ea86` |
|---|---|---|
| `storm` | 108 / 377, 108 / 371, 110 / 930 | 51 / 132, 55 / 135, 51 / 128 |
| Its bill | $8.73, $8.75, $8.97 | $3.03, $3.06, $3.03 |
| `tenfold` | 51, 119 and 180 saved a second | All saved: 99 / 253, 141 / 493, 97 / 235 |
| `ceiling`, at 2,000 a second | 159, 106 and 156 saved a second | All saved: 116 / 705, 1,402 / 3,634, 108 / 505 |
| Seconds that the processors waited for the host | 472, 294, 460 | 17, 116, 13 |

The host took far more from 0.1.0's runs, which may flatter the comparison. It is also the suspect for the new build's second round.
In the last `tenfold`, and one `tenfold-lake`, no cleanup finished in the 20 s. That workload's snapshots missed their limit of 400 too, with 494 and 436.

`bench/scale-out` held 5,358 commits a second with one relay, and 27,085 with eight. That is 5.1 times, on one machine with the store and the callers.

## Other builds

`changes`, `tenfold-changes`, `storm` with no hedging (30 s) and [the peers](peers.jsonl) ran on `b06044c3`. `bench/peers/chart.py` draws the README's chart from that file.

- `changes` had a p99 of 1,979, with the store's put at 636 and scans 1.58 times as long as at rest. That is worse than [the 1,313 before](sessions.md), and than [the 548 in between](../keeping-up.md). Each is one run, and the cause is not traced.
- `tenfold-changes` was slowed to 2,456 a second, and saved the rest in its drain. Its backlog reached 7.5 million keys.
