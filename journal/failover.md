# A relay fails, and its writers are told

**Problem.** A frozen relay stopped its tables for up to 0.8 s, where 0.4 are allowed, and `failover` had a p99 of about 800 ms. Each writer found out for itself: 250 ms of waiting, and a ping of 350.
Every writer paid that once, however long the relay had been gone, until it was off the roster.

| Option | |
|---|---|
| Shorter timers in the writers | Not built. Each still pays once, and one that is short of CPU would leave a good relay |
| Send a late request to the second relay too | Not built. A slow store would double the calls, which now carry files |
| A lease in the bucket | Not built. The tail of its put is longer than the time to be saved |
| **Relays ping each other, and writers keep a call open for the news** | A relay gets 50 pings a second from each peer, however many writers there are |

A peer gets 70 ms, and 0.1 ms more for each request that it has in a second, or three times its slowest recent ping. It is left only if the bucket answers sooner, and has no [beacon](busy-relays.md).
A relay tells only what it has found itself, so no rumour can circle.

## Warm logs

| Option | |
|---|---|
| A standby follows its peer's busy logs | Not built. It would fetch every segment again, and to catch up after half a second takes as many rounds as to open |
| **Open them when a ping is late** | Opening takes about as long as making sure, so the two overlap. It costs nothing while pings are prompt |

Each relay asks its peers once a second for their sixteen busiest logs. A relay that joins asks too, which also has them read the roster at once: until they have, they race it for its logs.

## Figures

From `examples/waits.rs relays=2 tables=200 multi=0.05 freeze=6 seconds=30`: the shipped code in simulated time, with four blows, one seed each. A gap is the longest time with no commit to the hottest table. All are in ms.

| Step | Gaps, frozen | Gaps, killed | Gaps as a relay joins | p99 of all | p99 of transactions |
|---|---|---|---|---|---|
| News, and logs opened when a ping is late | 189 to 304 | 134 to 415 | 126 to 221 | 241, 246 | 351, 447 |
| A relay looks up at once the verdicts of parts that it inherits | 170 to 198 | 140 to 171 | 121 to 310 | 223, 235 | 305, 314 |
| A relay that joins tells its peers (with receipts) | 192 to 242 | 134 to 189 | 135 to 316 | 235, 248 | 269, 320 |

- **The long gaps were transactions that had ended.** The lost relay had been told their verdicts, and its successor waited its usual 250 ms to be told. The lookup is the usual one, with [its checks](bugs/verdict-in-a-lost-place.md).
- **Telling the peers gained nothing that one seed shows.** It stays because the race that it shortens is with writers whose rosters are fresh, of which a real lake has more.
- At first every part that a relay had not written counted as inherited. It then read the lake log before a direct writer could beat it there, and so never learned that it should coordinate that writer's transactions.

## Handing logs back

In real runs most slow transactions came not when a relay failed, but when one joined or thawed. It listed itself and only then opened its logs, and a thawed one walked 150 segments in ever wider probes.
These are p99s from `examples/bill.rs freeze=10`, on three seeds with nine blows each. Its relays never thaw.

| Step | Appends, frozen | Transactions, frozen | Appends, killed | Transactions, killed |
|---|---|---|---|---|
| Before | 268 to 293 | 346 to 382 | 237 to 264 | 316 to 333 |
| Open busy logs before joining, with the new [copies](hedging.md#many-logs) | 257 to 269 | 334 to 378 | 233 to 252 | 343 to 358 |
| Read before claiming an inherited log, and take its verdicts from the lake head in hand | 237 to 246 | 340 to 357 | 210 to 220 | 301 to 314 |
| Read the lake log while parts are placed, and count a transaction's tables as busy | 242 to 248 | 318 to 336 | 219 to 227 | 299 to 325 |

With real processes, transactions went from 579 ms in a run of 27 s to 358 in one of 60 s, on a machine that other work kept full. The limit is 320.
No slow call now comes with a join. What is left is a freeze: about 110 ms to notice it, and then a read, a claim and a floor in the table, and the verdict.
