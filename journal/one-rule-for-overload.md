# One rule for overload

**Problem.** A relay's admission knew only of its processors. When its link was full, everything that was offered still had to cross that link, and four things followed. A backlog outlasted its surge, readers crowded out commits, transactions left the relay and raced each other, and appends to one hot table stopped altogether.

All figures are in simulated time, on the `s3` profile, with a link of 1 MB a second each way. That link loses no packets, and its transfers take equal turns. [The rule](../spec/commits.md#overload) has not met a real link that drops packets.

## Why two earlier designs were taken back

[A coordinator's turns](open-parts.md#a-coordinators-turns) went by the store's speed, and so took a full link for a slow store. [The readers' ration](bugs/far-relay-rationed-its-readers.md) made the opposite mistake, and took a far or slow store for a full link.
Both guessed the cause from one time. The [beacons for a full link](bugs/narrow-link-held-its-writers.md) held callers however little the link carried.

So this design does not guess. A cut is an experiment, which is undone if the delay does not fall. And a link that is too narrow is a fault with a trial of its own, and no overload.

## The options

| Option | |
|---|---|
| A budget of four times the best rate times the least time of a call, always in force | Not built. A locked table or a slow transaction fills it while the link is idle. And on a full link the least time itself grows, so the budget would follow the queue up |
| A rate of bytes, and not a budget | Not built. It needs no accounts, but any error in the rate adds up to a queue, where a budget corrects itself |
| Refuse commits that have waited some seconds | Not built. It would bound the backlog, but after any outage commits with a minute's timeout would fail where they now succeed |
| Bookings, as before | Taken out. A refused call had already crossed the link and crossed it again, and a booked call went ahead of new ones, so the backlog delayed everybody |
| **No budget until the relay's own requests are late, and callers ask before they send** | Chosen |

## What each part gains

A surge is twice the best rate for 20 s, and then a quarter of it. The best rate is that of callers who each wait for their last commit. Each row has three seeds before and six after. The proofs of rights changed between the two builds as well.

| 16 kB commits of 100 writers | Before: best; kept; seeds with writers that left | After |
|---|---|---|
| Appends to 40 tables | 46 to 57; 95% or more; 0 | About 52; 96 to 100%; 0 |
| Appends to one table | 25; 15 to 22%; 2 of 3 | About 38; 89% or more; 0 |
| Transactions of two tables, 4 kB each | 30 to 73; all; 2 of 3 | About 80; 92% or more; 0 |
| Transactions of two tables, 16 kB each | 12 to 21; all; 0 | About 23; 96% or more; 0 |

Ten seconds after the surge, every new append to the 40 tables took over a second. Now no new commit of any of the four kinds does, on 24 runs.
**It costs throughput at the peak:** the flooded link saved up to 60 appends a second, and the regulated one saves about 52.

The parts were added one after another, and each figure is from the build before that part and the build with it.

| Part | Without | With |
|---|---|---|
| The time of puts as a second sign. One large put fills a link while small gets slip by | One table: 59% kept on one seed of three, and 11 MB in progress | 87% or more |
| Small calls need no room. A proof that had waited in the backlog came back as a new commit | New appends after the surge: at most 2.1 to 3.2 s | 1.1 to 1.2 s |
| A backlog fills only half of the budget | New transactions' median: 1.0 to 1.3 s | 0.55 s |
| The relay ends a wait before its caller's time does. Otherwise the oldest get turns just as they give up | With a timeout of 5 s: 71% kept, and 83% if the caller ends the wait | Over 90% |
| The trial of a narrow link | 3 seeds of 19 missed, and some saved nothing for 12 s | None misses |
| A beacon when many uploads arrive slowly, on real sockets | All 16 writers left | None does |

## Wrong guesses

- **That each late probe should cut the budget.** A put shows a cut only after the bytes from before it have gone. The budget swung by ten times, and experiments were judged before they had begun, which released the whole backlog at once. Now the next cut waits until the last is in effect, and for one more request's time.
- **That a vain experiment should lift the budget.** One wrong verdict then sent 55 to 76 writers to the bucket. It now restores the budget and lets it grow quickly.
- **That a probe which is still under way is a sample.** It is a lower bound. It passed for relief, so a store that was only slower was held at the least budget, and 4,461 of 5,000 commits took over 5 s.
- **That a relay which receives little has a narrow link.** Its link may be full of copies. The trial now also counts the bytes that it has put.
- **That the usual time can be read off an idle relay.** It rose with the first 300 ms of a flood of reads, which then did not look late.

## One stall is no overload

**Problem.** With this rule, `corvid`'s warm appends had a p99 of 177 to 432 ms on a busy host, where they had had 136 to 206. On a quiet host it was 134 to 162, so we first blamed the host alone.
But the slow calls came in runs of some seconds, and four runs that shared one machine had smaller bills the slower they were. The relays had stopped sending copies.

- One slow probe counted as two late looks, and so made a budget. That held no call back, but it lasted 5 s, and a relay with a budget sent no copies. Copies now stop only while the budget is being cut or holds calls back, and it is cut only after four late looks.
- A stall of over 400 ms made every put under way slow, which passed for a full link, and copies stayed few for 20 s. Now a put that began afterwards must be slow too.

This is the p99 of `corvid`'s warm appends in the five seconds from one second after a stall, from `examples/bill.rs` with `kb=23 seconds=20 stall=MS`, on three seeds. With no stall it is 130 to 147.

| The store stands still for | Before | With the second change, and no copies only while requests are late or calls wait | As built |
|---|---|---|---|
| 200 ms | 252, 289, 215 | 137, 218, 132 | 140, 115, 115 |
| 500 ms | 253, 232, 264 | 149, 183, 141 | 156, 139, 206 |

The test of readers who fill a link then failed on one seed, by a fault that chance had hidden. The readers filled it even at the least budget, so the cuts brought no relief and were undone. The budget grew eightfold, and commits took over 3 s.
If the least budget has not lowered the traffic and only puts are late, the relay now grows it from there, and bears with little more delay than it has.
Without the condition on puts, a store that had become slower just as readers came was taken for such a link, and 15 to 235 of 1,500 reads were held up.
That test has two seeds. Of eight, the eighth still has 151 held up, and had 166 without that condition. It was not run on the earlier rule.

## Three tests that miss on other seeds

All three pass on their own seeds, and none was changed. The first two remedies are in "Try two changes to the budget, each behind a variable", and the next commit takes them out.

**Far readers: the relay is at fault.** On seeds 4, 6 and 14 of 24, 106 to 131 of 1,500 reads are refused when the store becomes 200 ms slower. On seed 4 the budget is at its least from the first cut, so the later cuts change nothing. The experiment still waits for three of them and for 2.5 s, and a read waits only 3 s.
If it is judged after two cuts, when the budget is at its least and gets are late, all 24 seeds pass, and so do the other tests of full links and slow relays. That came too late for the release, and has met neither the simulation nor real sockets. It is worth putting back.

**Transactions on a full link: the backlog outlasts the test's pause.** On seed 5 of 24, 3 of 13 new commits take 1.05 to 1.24 s, where the limit is 1. Twice the best rate for 20 s takes at least 27 s to clear at a quarter of it, and the test looks after 30.
On that seed the backlog is still going, with half a megabyte in progress on a link of 1 MB a second, so a new commit first waits half a second. With a share of 0.35 for the backlog, all 24 seeds pass. But appends to one table then keep only 36 of 45 a second on one seed of three, and fail their test.

Once [parts floated](floating-parts.md), more transactions were under way on that link, and the test failed on one of its own seeds. So the share is now a quarter. The other scenarios of full links, slow stores and surges pass with it, those of appends to one table too.

| On twelve seeds | Seeds that missed | The longest new commit, ms | The best rate with 4 KB parts |
|---|--:|--:|--:|
| A half, with parts that do not float | 1, by its rate | 907 | 21 to 96 |
| A half | 2 | 1,148 | 87 to 98 |
| A half, and a budget that grows only while a fifth of its slack is left | 2 | 1,167 | 93 to 98 |
| A half, and a budget that gets no slack | None | 887 | 67 to 83 |
| 0.35 | None | 961 | 87 to 98 |
| **A quarter** | None | 810 | 87 to 98 |

How much longer a backlog then takes to go was not measured.

**Readers who fill a link.** On seed 14, of 7 to 14, 12 of 1,000 commits take over 3 s, with the first remedy or without. Why was not found.

## The coordinator's turns

They remain, since they bound the work of ordering transactions and not bytes. Two faults of theirs were mended.

- The time of an unloaded transaction is a running mean, which is fed only while the fewest are under way. Turns were added once it had risen a little, and that ended the measuring. With a store that is 1 s slower, 59 to 69 transactions a second were saved on the worst seeds. Now 154 to 167 are.
- On separate machines a coordinator kept to 128 turns, since one slow relay made every transaction take over 0.6 s. One whose own puts are quick now counts the store as sound.

## What is left

- **A store that suddenly gets slower pays for the experiment.** At 8 MB a second, commits wait up to some seconds longer, once. The test allows 5 s.
- A backlog goes only as fast as the spare capacity allows. A writer that waits for each of its commits is slow until its own are through.
- A relay that freezes within 2.5 s of a late probe is left only when its beacon is that old.
- The caps on reads, openings and unread answers stay, as bounds on memory. So do the three rules that spare copies in any process.
- With no relay nothing has changed.
