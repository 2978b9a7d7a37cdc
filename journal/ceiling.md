# What a commit to a quiet table costs its relay

**Problem.** One relay thread could not keep up with `ceiling`, where 2,000 commits a second go to 2,000 tables. Most are their writer's first to that table, so each is three calls, a look at the log and a segment of its own.

**The floor** is about 3.8 requests a commit. The kernel takes some 25 µs for each on our machines, or 100 µs in all. The first second needs over twice that, since it opens 800 logs and checks 2,000 passes.

## Both builds, in turn

These are three pairs of runs on a machine that ran nothing else, from `0f1e6188` to a build with the first six changes below. Its host took processors away in some, which the first row gives in seconds. Waits are p99s in ms.

| | Before | After |
|---|---|---|
| Waiting for the host | 201; 34; 813 | 149; 3; 529 |
| `ceiling` (the limit is 320) | 3,517; 1,630; 13,630 | 855; 1,021; 3,252 |
| The same after the start | 3,648; 1,392; 13,760 | 297; 296; 3,363 |
| A flood over 2,000 tables, for each core (8,000) | 2,735; 2,889; 2,580 | 3,190; 3,126; 3,019 |
| `subscribers`, for 15 s (250) | 293; 250; 602 | 242; 209; 294 |
| Its writers (150) | 221; 203; 400 | 179; 183; 193 |
| Its warm writers (120) | 163; 117; 378 | 95; 113; 114 |
| Its relays' cores | 2.3; 1.9; 2.4 | 1.5; 1.3; 1.7 |

So `ceiling` holds once it has started, with little to spare, and its first three seconds still miss the limit. The flood is far from its own.

We had taken [a rise from 1,900 to 4,724](runs/sessions.md) for a regression, and suspected sessions or admission. But one build spans more than that, since a thread that is always busy turns a small loss of speed into a long queue. The older builds were not timed again.

## The changes

The profile is flat. Requests to the store are about half of the worker's time, and a third of that is the kernel's. No function of ours is over 4%, and the largest are those that first touch some memory.
Runs of single changes shared their machine with builds, where one build's rate varied by a third. So most gains are given as shares of the profile before.

| | Its gain by itself |
|---|---|
| The heap has huge pages | In one pair of runs, about 2,050 commits a second against 1,400. A later run with huge pages saved only 1,200, so this is uncertain |
| The sockets' threads answer guesses, pings and announcements | A first commit to a table is handed over twice and not three times, and a new writer's two or three times and not six. Handing over was a tenth of the worker's time |
| Those threads nap for 0.5 ms when they would be woken at once | Waking them was 4% of the worker's time |
| Fewer copies of gets while 32 are under way, and fewer polls for rivals | None in `ceiling`, whose relay was thrifty already. It keeps copies from coming back when the queue has gone |
| A look's futures, of 8 to 28 kB, box the paths that they seldom take | Copying was 4% |
| A reply to subscribers is encoded once, and long answers take turns | The last four rows above are mostly this |
| Callers share a few tasks, and do not each have one | None that showed at 800 commits a second. Those tasks were 6% under 10,000 readers |

## Not built

| | Why not |
|---|---|
| Our own HTTP in place of hyper's, and a request's first copy on its caller's task | About an eighth of the worker's time, where the start needs a half |
| Making a segment only once there is a place for its put | By estimate it gives a flood half as much again, but it acts only above 20,000 segments a second in one relay |
| Opening every table when a relay starts | It would hide `ceiling`'s start, and cost a large lake a million gets |

## Scaling out

`bench/scale-out` floods relays of one thread, with 500 tables and 400 callers each. In one run on a machine full of builds, 1, 2, 4 and 8 held 4,221, 6,126, 11,823 and 19,555 commits a second.
That is 4.6 times, where the goal is six. A core took 3,600 to 3,850 with two relays or more, but each of the eight got only two thirds of a core. So this run cannot tell the relays' limit from the machine's.

In simulated time, no transaction or read took over 737 ms on eight seeds while a fourth relay joined and another left.

## Readers

**A frozen relay.** Only writers were told when its peers gave it up. A reader waited for its own ping to time out, and a new one then read the bucket. Now a reader whose ping is late asks another relay, and subscribers listen as writers do.
In one run of `failover` for 28 s, with one kill and one freeze, reads had a p99 of 286 ms. A full run of an earlier build had 1,134.

**Overload.** With 2,500 reads a second doubled, commits fell by at most 1% in all six runs above. The relays were overloaded only in the last pair, and those runs ended too soon to show a recovery.

**A reader's time did not fall.** It is 1.3 ms a read in that workload, and 7 ms when most reads plan a table of 7,000 small files. Unpacking, decoding, building files and dropping them are each under a tenth of it.
It follows the hot table's small files, so compaction decides it. I tried dropping a manifest's pieces from the cache once a newer one had replaced them. Readers' memory did not fall, and a reader of an old version fetched them again, so it was not kept.
