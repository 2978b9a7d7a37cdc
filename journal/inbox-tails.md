# The tails of the inbox

With [the board](board.md), writers with no relay met their p99 but missed two guards. The backlog of a 5 s outage drained in 8 to 20 s,
not 5, and a writer's first commit in a storm took 1.02 to 1.11 s, not 1. *Simulated* figures are from `examples/waits.rs`, with 400 writers
at 300 a second on `s3`. Waits are in ms.

## After an outage

**Why simulation had missed it.** Its outage failed requests, and the real one holds them. Nor did its writers upload anything. With both
(`9ef2e45`) it drained in 6 to 24 s. A trace of one real straggler showed the rest.

A process's timers count in *beats*, its estimate of a put, which rose 6% for each slow sample. An outage returns every held upload and
all their copies at once, so some beats rose from 50 to 500 ms. Such a writer first looked at the board after its answer had left it, and then
waited 24 of its beats to post again.

| Change | Drained in, simulated | On a real store |
|---|---|---|
| None | 5.9 to 23.7 s | 14.9, 15.0, 15.1 |
| All that one stall held up are one sample (`cbd07b3`) | 2.5 to 2.8 | |
| An outage does not narrow the inbox or void its promise, and no follower looks too seldom (`3448c1b`) | 2.1 to 2.9, and one 14.1 | |
| Nor does it count as being neglected (`af50772`) | 1.9 to 2.2 | 5.7, 2.8, 4.7 |
| At most 512 lanes (`9e76829`) | | 3.0, 3.1, 3.2 |

The last was invisible in simulation, where CPU is free. The backlog widened the inbox to 1,024 lanes, whose probes filled the sweeper's
places and its core, and segments fell from 25 a second to 6. Side by side on a shared machine, 1,024 lanes drained in 4.0, 4.9 and 10.9 s, and 256 in 2.9, 3.1 and 11.0.

The 14.1 and the two near 11 were not the outage: the figure counts any later wait of over a second. In the traces that I took, such waits came as the traffic ended.
One board had landed after the next and hidden it, and no more followed. Now a board sent close behind another is sent again, a
resignation waits for the board before it, and followers take over a closing sweeper's width in their first claim.

## A storm's first commits

The p99 of opening, uploading and committing, simulated, as a range over 16 seeds.

| Change | p99 |
|---|---|
| A width is kept, and a dropped lane probed, until the posts that went by it have landed | 856 to 958 |
| A new process starts at 128 lanes, not 64 | 819 to 1,001 |
| After a lost slot, a post goes to two at once | 784 to 994 |
| The label is read with the roster, and the board with the first claim (`4466dbd`, with the three above) | 740 to 973 |
| Put-if-absent is tested during the upload, and not at all behind a relay (`55d846e`) | 723 to 829 |

On a real store, before the last: 840, 894 and 856, against 1,144, 1,045 and 1,114. Starting wide had failed [before](board.md) only because the
sweeper narrowed again before the first posts arrived.

## Few writers

I checked small tables only afterwards, and found an old mistake: a claim that followed a read counted as one of a streak, so a writer
forgot that the table was shared, and began every commit by losing a race (`1e31682`). Means of six seeds, p50 / p99.

| Writers, commits a second | 2, 4 | 8, 4 | 4, 10 | 8, 8 | 30, 30 | 2, 10 |
|---|---|---|---|---|---|---|
| Before all of this | 149 / 333 | 193 / 557 | 216 / 534 | 264 / 733 | 267 / 480 | 165 / 957 |
| After | 105 / 285 | 133 / 530 | 213 / 502 | 256 / 680 | 269 / 462 | 156 / 1,160 |

The last column is worse. Each of those writers commits every 200 ms, the inbox takes 250, and so they queue whenever it is open. Closing it sooner (at 0.45 or 0.6
posts a beat, not 0.3) gave them 880 and 1,276, but four writers 1,306 and 1,777. With no inbox at all they get 1,833.
When all 400 writers fire together every time, the p99 fell from 739 to about 540, and the cost rose from $22 to $25 a million.

## Transactions: two ideas that lost

20 tables and 5% transactions, simulated. The p99 is the mean of eight seeds.

| Design | Appends to the hottest table | Transactions |
|---|---|---|
| Before | 360 / 855 | 965 / 1,960 |
| The hot table's sweeper takes the lake log too (`0fe64a8`) | 297 / 976 | 895 / 1,910 |
| and holds a last part back until those ahead of it elsewhere are decided (`4484139`) | 295 / 1,186 | 955 / 2,700 |
| Both, and a transaction reads the boards to choose its last table (`4255dc6`) | 289 / 695 | 980 / 2,150 |
| Without the holding back | 291 / 683 | 934 / 1,930 |
| **Only the boards** (`179f986`) | 354 / 691 | 1,002 / 1,950 |

I had guessed that the hot table's stalls were cycles between transactions. Timing each undecided part showed that most of the long ones
had not been placed last at all: their writers went by a width they had seen long before, or never. Holding back only moved the queue to the cooler tables, which
have less room for it. Taking the lake log helps the median and not the tail, and was not worth a second kind of request.

**Left.** With no relay a hot transaction takes a second. So by its figure, which counts any wait over a second, `stalls-bucket` never drains; and it does have
little room to catch up, with waits of up to 11 s around a 5 s outage. See [driver.md](driver.md) for what did help.

## A direct writer beside a busy relay

`via="direct"` never posted, and a busy relay leaves no position free. I had left that as the user's choice, until a fault check missed its rate
and its record showed who else pays: a direct transaction places one part, starves on the other, and holds up a hot table each time it tries.
Now a direct writer that has lost twice, last to a committer that holds the log, posts as well as claiming. Races among equals are unchanged.

Simulated, with 4 of the 400 writers direct, 4 tables and 10% transactions, on four seeds. The direct writers' median fell from 15 to 21 s, with some commits never saved, to 0.5 to 0.7 s.
The p99 of the others on the hottest table was 1,901, 181, 951 and 1,428, and is 509, 896, 1,057 and 694. So they still pay, and such writers should use `auto`.

A fault check with one writer in five direct then saved 14 commits a second, where it had saved 23, both on an overloaded machine. So I simulated its mix with the rule on and off
(`waits relays=2 writers=40 rate=40 direct=8 cut_off=16 tables=12 multi=0.2`, four seeds). Every class of writer had a lower median with it, on every seed: the direct ones 276 to 322 ms against 611 to 1,244,
and the others on the hottest table 103 to 133 against 160 to 173. That does not blame the rule, though simulated time has CPU to spare, and that machine had none.
