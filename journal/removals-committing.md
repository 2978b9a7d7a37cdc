# What each mechanism of the committer and the inbox buys

**Problem.** Each tail that was ever seen had left a rule behind, and nobody knew which still paid. `11f499d` has a switch for each of 31 (`OFF=name`).

Figures are from `examples/waits.rs`: the shipped code in simulated time, on the `s3` profile, mostly 400 writers at 300 commits a second. There were 19 loads, and later 23: with relays and without,
few writers and many, bursts, rare and wide transactions, direct writers beside relays, a killed leader, a frozen relay, outages, and a store of limited capacity. Each switch ran alone on 8 seeds of each load,
and the candidates then together on 20. Waits are in ms, and are means over the seeds. "Nothing" means that no figure moved by both 3% and 2.8 standard errors.

## Removed

| Mechanism | Without it |
|---|---|
| The last-part path: the busiest table's leader asked for a transaction's verdict. A writer whose part went through an inbox now offers to coordinate instead | Rare transactions (one a second, no relay): p50 427 to 473. First commits among wide transactions **improved**, p99 2,360 to 1,352, as nobody reads every board first. This was measured with the split, not alone |
| A coordinator's request that a leader stand back, and its field in a post | Alone, nothing. With the others gone, those rare transactions' p50 is about 500 |
| A leader showing a part's outcome unasked | Nothing |
| A new coordinator's extra boards | Nothing |
| Trying the slot after one's last post first | Nothing |
| Sorting a segment's parts by age | Nothing |
| Reading before claiming whenever another writer leads | Nothing |
| A separate backoff for direct writers. All now double theirs from one write | Eight direct writers: p99 1,714 to 1,161 |

## Kept

| Mechanism | Without it |
|---|---|
| Holds | The storm through relays: 53 / 118 becomes 67 / 130. A lone writer: 42 becomes 66 |
| Parts go last in a segment | The hottest table beside transactions: p99 131 becomes 148 |
| Reading first on a log that others write too | Eight direct writers: p50 142 becomes 213, and $18 a million becomes $25 |
| Leading after one lost race, and widely in a new process | A storm's first commits: p99 609 becomes 1,236, or 845 |
| A new leader shows the last one's commits | First commits among transactions: p99 1,248 becomes 2,063 |
| Writing a board again that the one before may hide | An outage's backlog drains in 10 to 13 s, not 4 |
| Taking over from a silent coordinator; posting again to its successor | After its death, transactions' p99 1,385 becomes 2,174; appends' 1,222 becomes 1,614 |
| A relay coordinates for writers who bypass it | Its own transactions: p99 216 becomes 414 |
| Polling the former width for a while | First commits: p99 716 becomes 1,028 |
| Reading the board beside a first claim | Appends beside rare transactions: p99 509 becomes 584 |

Four stay that showed nothing here, because these loads cannot show them: wound-wait (no two transactions conflict), patience that follows the usual wait, giving up a read (CPU is free), and carrying on for a leader that closes (none does).
Six small ones stay for effects of a few percent either way.

## Two that I removed wrongly

Posting again soon to a leader that polls fewer lanes, and taking a late segment as a successor's sign of life, both showed nothing, alone or together. I removed them (`1b4971b`).
Then the test in which a coordinator dies failed. Over 200 seeds it failed 49 times, against once before: the first rule alone made 23 of those, and the second 3. One writer waited 2 s, which no p99 shows.
With both back (`d270d11`) it fails on none. **A mean of percentiles cannot judge a rule that guards against a stall.**

The same 200 seeds showed an older weakness. A writer that cannot reach a busy relay waited over 3 s in 6 of them, and in 15 after my changes. The relay polled for such writers only if its claims came within 2 ms of each other,
though a rival needs far longer than that to get one in. With a quarter of a write in place of 2 ms, and a post after two lost races, none does.

## Before and after

Twelve seeds, `b37665f` and then `309ba93`, as p50 / p99.

| Load | Hottest table | Transactions | $ a million |
|---|---|---|---|
| One table, relays | 52 / 119, 53 / 117 | | 2.14, 2.13 |
| 200 tables, 5% transactions, relays | 57 / 128, 57 / 126 | 98 / 179, 99 / 172 | 8.75, 8.75 |
| One table, no relay | 271 / 455, 272 / 459 | | 14.6, 14.4 |
| 20 tables, 5%, no relay | 282 / 514, 282 / 506 | 343 / 606, 340 / 594 | 28.3, 28.3 |
| The same, 0.3% | 273 / 523, 274 / 531 | 422 / 861, **500** / 783 | 25.5, 25.5 |
| Relays and four direct writers, 10% | 67 / 302, 67 / **464** | 116 / 342, 116 / **562** | 7.5, 7.5 |

The last row's p99 swings widely by seed: 20 seeds of an earlier build gave 328 against 312, and 381 against 381.
