# A relay fails, and its writers are told

**Problem.** A frozen relay stopped its tables for 0.8 to 1 s, where 0.4 are allowed. Each writer found out for itself: 250 ms of waiting, and a ping of 350. The next relay had to find out too, or it passed the request back.
Worse for the p99, *every* writer paid that once, however long the relay had been gone, until it was off the roster.

Unless marked, figures are from `examples/waits.rs relays=2 tables=200 multi=0.05 freeze=10`: the shipped code in simulated time, 300 commits a second, and five blows in a minute. A gap is the longest time with no commit to the hottest table.

## Who finds out

| Option | |
|---|---|
| Shorter timers in the writers | Not built. Each writer still pays once, about 150 ms, and that is one commit in twenty-five of such a run. A writer that is short of CPU would also leave a good relay |
| Send a late request to the second relay, which passes it back unless it knows better | Not built. No two committers race, but a slow store doubles the calls, and calls now carry files |
| A lease in the bucket | Not built. A put every 50 ms, and its tail alone is longer than the time to be saved |
| **Relays ping each other, and writers keep a call open for the news** | Chosen. A relay gets 33 pings a second from each peer, however many writers there are |

[An earlier entry](relay-overload.md) dismissed this as no help to a lone relay. That is true, so the writers' own pings stay for that case.

The rule for giving up is the one that writers had: a peer is left only if the bucket answers sooner. That also keeps a relay that has just thawed from accusing the others.
A relay tells only what it has found itself, so no rumour can circle. A false alarm sends a table to the next relay and back, so a peer whose pings have lately been slow gets three times the slowest.

| Step | Longest gap of each run, ms |
|---|---|
| News of silent peers | 1,026, though four of the five blows took under 370 |
| The news lists the relays that are well, so writers hear of new ones too. A relay that has been away from a busy log reads before it claims | 416, 494, 538, 590 |
| A relay looks up at once the verdicts of parts that it inherits | 297, 314, 333, 396, 402, 423 |

- **I had thought only of failures.** That 1,026 ms was writers whose roster, 15 s old, had only the frozen relay. Nobody was left to tell them.
- **The commonest long gap was a transaction that had ended.** Its verdict had been told to the frozen relay, which had yet to note it, and the new one waited its usual 250 ms to be told.
- The last two steps were measured with [transactions spread over the relays](transactions-and-relays.md), which was then taken out.
- Tokio's `watch` channel wakes its receivers in a random order, and a seed of the simulation no longer replayed. A mutex and a `Notify` do the same in order.

As landed, on six seeds:

| Blow | Gaps of the 30 blows, ms | Appends to the hottest table, p99 | Transactions, p99 |
|---|---|---|---|
| None: the longest gap of each run | 135 to 188 | 124 to 140 | 166 to 192 |
| SIGTERM | 99 to 238 | 153 to 208 | 224 to 302 |
| SIGKILL | 105 to 281 | 164 to 236 | 236 to 317 |
| Frozen | 189 to 379, and one of **450** | 205 to 269 | 283 to **369** |

What is left of a freeze is about 110 ms to find out, 90 to open the log, and 55 for the first segment. A transaction that was under way needs a verdict after that.

**Not built: a warm standby.** Following every busy log would double the relays' reads to save 90 ms in a rare event. Nor does a relay that is stopping have its successor open the logs first:
a busy log moves on meanwhile, and catching up takes about as many rounds as opening it. So SIGTERM costs one opening of the log, which is little more than the store's own worst put.

## On separate machines

`00c5cc0`, with three machines for the store, one for both relays and two for the load, on a history of 100,000 commits. Waits are the p99 of the whole call, in ms. Every run passed its check.

| Workload | Longest gap, s | Appends | The same after the first 5 s | Transactions |
|---|---|---|---|---|
| `corvid`, twice | 0.19, 0.26 | 393, 335 | 224, 236 | 587, 526 |
| `failover`, three times | frozen 0.38, 0.36, 0.27; killed 0.22, 0.17, 0.31 | 511, 402, 350 | 345, 291, 288 | 759, 628, 558 |
| `restarts` | 0.23 | 405 | 281 | 587 |
| `failover-overloaded` at 3,000 a second | frozen **1.71**; killed 1.32, and **3.44** as its successor started | | | |

**The gaps meet their limit, unless the relay is overloaded. The waits miss theirs, and do so with no blow at all.** Three commits in ten are their writer's first to a table, and open it by name: 142 ms at the median, against 70.
The slowest are those of the first second, when every process is new. A transaction also asks for its tables' definitions, which an upload used to hide. Each such question costs the relay two gets in a row.

That also sets the ceiling. Offered 2,500 a second, a relay of one thread saved 996 and 1,299 at `b37665f`, on 0.97 of a core. At `00c5cc0`, timed alternately, it saved 1,163 and 1,145 on 1.65 cores, since it now has a thread for reads too.
**So the aim of twice as many is missed, and a commit costs more than it did.** A profile at a tenth of that size was flat: about an eighth in Ledgerline's own code, and the rest in the kernel, the allocator, Tokio and the two HTTP stacks, with 38% on the thread for reads.
The cost goes by the number of exchanges, and a first commit is three calls, two gets and a put. A table that was just opened is no longer announced as well, which would be a fourth call.
What should help, and was not built: opening a table in one call on the commits' own thread, and sparing a relay that holds the next position its floor read. The second is a new rule, for the model to check.

## A new writer with no relay

Beside a steady storm a newcomer already made 28 requests at the median, and at most 44. In a herd of 200 it made 53 to 58, and up to 97: the lanes were full, and it walked them for up to 16 slots, four at a time after a lost put.

| A lane is followed for | After a lost put | The herd's median | Its most | A storm's p99, ms |
|---|---|---|---|---|
| 16 slots | two tries, of two lanes each | 53 to 58 | 86 to 97 | 445, 446 |
| 3 | the same | 47 to 49 | 70 to 90 | 445, 447 |
| 3 | one try | 40 to 42 | 55 to 62 | 482, 488 |
| **3** | **two tries, of one lane each** | 40 to 42 | 58 to 65 | 462, 478 |

Following two slots, and not reading the board until the post has landed, gained nothing that showed. So the limit of 50 is met beside a storm, and **missed by the unluckiest of a herd**. About 22 requests are spent before the post, on the name, the definition and the clock.

On separate machines, 30 s of `storm-bucket` then cost $15.69 a million, against $16.79 at `b37665f`. Its p99 was 491 ms after the first 5 s, and **762** with the start, where 700 are allowed.
