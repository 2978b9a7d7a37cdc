# The main job after the look beside a claim

*Before* is `e26faa0a`. *After* is `8e53c4bc` with [the look beside a claim](../opening-beside-a-claim.md) and [the mends for stalls](../one-rule-for-overload.md#one-stall-is-no-overload), so it also has vouchers and the cheaper plans.
The two ran alternately on 32 cores, each with its own harness, as `ledgerline-bench run NAME --duration 20 --set history.commits=20000 --set drain_s=3`. `tenfold-lake`, `tenfold` and `ceiling` ran for 15 s. Waits are in ms, and no answer was wrong.

The host held back cores for 180, 2 and 24 s in the three rounds before, and for 265, 38 and 20 s in those after. That is not known for each run.

| | | Appends' p50 | Their p99 | Warm | First commits | Transactions | First reads | $ a million |
|---|---|---|---|---|---|---|---|---|
| `storm` | Before | 53, 53, 52 | 372, 339, 361 | 136, 104, 98 | 531, 435, 462 | | | 4.18–4.35 |
| | After | 53, 53, 53 | 135, 124, 130 | 134, 105, 108 | 179, 177, 198 | | | 2.96–2.99 |
| `corvid` | Before | 88, 84, 93 | 404, 410, 474 | 134, 141, 332 | 478, 484, 526 | 618, 580, 601 | 430, 422, 454 | 16.1–16.4 |
| | After | 69, 68, 66 | 178, **709**, 183 | 150, 762, 152 | 225, 559, 225 | 285, 1,540, 276 | 231, 267, 237 | 11.4–11.6 |
| `tenfold-lake` | Before | 7,507, 1,922, 893 | Collapsed, 7,272, 2,041 | | | | Over 1% failed | 9.93–14.8 |
| | After | 1,775, 123, 140 | **Collapsed,** 307, 348 | 267, 333 | 376, 437 | 458, 568 | 266, 304 | 4.59, 4.40 |

`corvid`'s second run was slow only from its seventh second to its ninth, and the cause is not known. `tenfold-lake`'s first left 11,107 of 45,000 commits unsaved, in the round in which the host took most. Its store's puts then took 83 / 394 ms.

These are one run each, after. *Own* is `--set commit.own_credentials=true`.

| | Appends' p50 / p99 | Warm | First commits | Transactions | First reads | $ a million |
|---|---|--:|--:|--:|--:|--:|
| `storm`, own | 53 / 149 | 103 | 234 | | | 3.76 |
| `corvid`, own | 75 / 199 | 154 | 264 | 321 | 261 | 15.1 |
| `tenfold-lake`, own | 249 / 676 | 583 | 883 | 1,024 | 594 | 8.03 |
| `tenfold` | 98 / 205 | 189 | 235 | | | 1.19 |
| `ceiling` | 269 / 735 | 413 | 770 | 1,058 | | 8.00 |

And these are one run each of `6b38455c`, on a quiet host.

| | Seconds | |
|---|--:|---|
| `storm-harsh` | 15 | A p99 of 164, for $3.23 |
| `storm-bucket` | 15 | 692, and 434 to 548 in each second after the second, for $17.60 |
| `quiet` | 10 | A median of 1.34 puts, of twenty commits |
| `failover` | 25 | 225. But reads had 725 to 1,245, where the guard is 400 |
| `ceiling` | 10 | 2,518 |
| `overload-writers` | 35 | It saved about 1,800 a second throughout, which is less than its ordinary load, and left 21,014 commits unsaved |
| `overload-readers` | 35 | Within every limit |

## How far each is from its floor

The middle column is the shipped code in simulated time, with no processor. So the first gap is the protocol's and its tactics', and the second the machine's.

| p99 of appends | The limit | Simulated | Measured |
|---|--:|--:|--:|
| `storm`, 20 s | 120 | 134–142, on a new table | 124–135 |
| `corvid`, 20 s | 180 | 166–171 | 178–183, and 709 |
| `tenfold-lake` | 205 | 235, or 208 with no transactions, for 8 s | 307–348 |

The limits are for runs of 30 or 60 s, in which fewer calls are first ones. `tenfold` and `tenfold-lake` cannot meet theirs while the hottest table's commits wait for a pack and then for two segments. They need [several segments in flight](../segments-in-flight.md).
`tenfold-lake` now takes 23 or 24 cores: 7.5 for the store, 5.9 for relays, 4.8 for writers, 3.1 for analysts and 2.1 for upkeep. Only the analysts' share has fallen, from 8.3.

## The bills

This is `corvid` at `6b38455c`, whose bill was $11.30. Each figure is what its processes counted in a second, at 300 commits.

| | A second | $ a million commits |
|---|--:|--:|
| Tables' segments, with their copies | 357 puts | 5.95 |
| The lake log's, and tables' receipts | 76 puts | 1.27 |
| Relays' looks at tables, and for lost segments | 714 gets | 0.95 |
| Compactors, cleaners and merges that follow the logs | 781 gets | 1.04 |
| Relays' polls of inboxes | 136 gets | 0.18 |
| The rest: checkpoints, permits, rosters, data files and the harness's own | | 1.9 |

So over half is segments, and [their copies](../hedging.md) are what holds the p99. With a credential for each handle, `tenfold-lake`'s relays sent 7,100 vouchers a second, a third of all requests.
