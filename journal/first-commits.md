# What a first commit costs

**Problem.** Most commits of `fleet`, `tenfold-lake` and `ceiling` are their handle's first to that table. Each took four or five calls, and one more for a turn under load. Its relay then looked at the log again, for segments that the bucket might have lost.
At 40% of `fleet`, relays made 10,100 gets of tables' segments a second for 4,000 commits.

The aim was one call, and 3,600 commits a second through one relay thread. **A first commit is now three calls, and the thread saves about 2,000.**

## Where a relay's thread goes

This is `ceiling` in overload, with the changes below, in % of the worker's samples. The machine was busy with builds, which inflates every miss of the cache.

| | |
|---|--:|
| Requests to the store, on their own tasks | 41 |
| Within those, the kernel's writes and reads | 17 |
| Committers, receipts and checkpoints | 18 |
| Calls: turns, rights, looks and replies | 14 |

No function of ours has over 4%, and the largest are those that first touch the memory of a request. The sockets' thread takes about half as long as the worker, and before these changes two fifths of that was in writes. So only fewer requests and fewer calls make a large difference.

A trace of the relay's requests shows what those are.

| A first commit to a table that | Gets | Puts |
|---|---|---|
| the relay has written in the last 4 s | The next position | The segment |
| has rested for longer | That, the next receipt, the bookmark, the relay's own last receipt, and up to 32 earlier segments | The segment and its receipt |
| the relay has never opened | The reader's voucher, the hint, the bookmark, four positions, a receipt, and the floor twice | Those and a permit |

## The changes

Counts are in simulated time, from `testing/scenarios/tests/scenarios/first_commits.rs` and `full_links.rs`. Each row is its change's own gain.

| Change | Before | After |
|---|---|---|
| The proof of the right to write rides with the call that opens the table. A process whose credentials have written no longer reports its first write | 4 or 5 calls | 3, or 2 if the label comes before the roster |
| A process spends 200 gets a second on segments that it has seen before. This is 300 commits a second over 300 tables, for 10 s | 5,948 and 6,118 gets of segments | 2,588 and 2,607 |
| A look for the last segment stands in for the get of its receipt | 2 gets of receipts after a rest | 1 |
| A relay's budget is lifted once it has been idle for as long as it held calls back, or for 5 s | After a stall of 0.7 s, callers asked for their turns for about 5.5 s more | About 1.5 s, with the quick growth [below](#wrong-guesses). Without it, none asks 3.3 s after the stall |

### All of them, at full size

These are three alternating runs of `f7de62fe` and `2f80446e` on 32 quiet virtual cores, with the store in memory and `--set history.commits=50000 --set drain_s=2`. The cores waited for their host for 0.5 to 4 s in each round of 62 s. Waits are in ms.

| | Before | After |
|---|---|---|
| `ceiling --rate 3600 --duration 12`: saved a second | 1,518; 1,860; 1,767 | 1,693; 1,839; 2,034 |
| The same, in its last four seconds, of which two are the drain | 1,841; 2,046; 1,942 | 2,161; 2,022; 2,375 |
| `ceiling --duration 10`: appends' p50 | 1,006; 787; 1,131 | 197; 330; 477 |
| Their p99, whose limit is 320 | 1,994; 1,546; 2,461 | 1,155; 991; 1,026 |
| The same after the start | 2,054; 1,362; 2,574 | 377; 462; 621 |
| `tenfold --duration 4`: first calls' p99, whose limit is 200 | 246; 258; 220 | 276; 235; 247 |
| Its relays' cores | 2.02; 1.89; 1.93 | 1.75; 1.82; 1.78 |

The second build also read two copies of the roster, which has since been [taken out](#taken-out). The thread saves about a tenth more, which is within the spread of the runs. That is enough to work off the backlog of `ceiling`'s start, but the limit is still missed. A commit takes that relay 0.7 ms, on both its threads.
`tenfold`'s first calls did not change. They take about 42 ms to open the table and 90 to commit at the median, where a flooded log puts a pack and then a segment. `tenfold-lake` and `overload-writers` were not run, and a credential for each handle only in one small run on a busy machine, which lost nothing.

**What stands in the way** is the number of requests. In those runs a commit still made about 4, and about one of those is its share of the first openings of 2,000 logs. Requests take about half of the thread.

### What they cost

- **A busy relay finds a lost segment later, unless it is the last.** It used to look at six logs at a time, which came to about 1,000 gets a second, and for only the last segment of any other. Now fewer logs get the wide look in each 4 s. Any new reader still notices the loss, and until the relay does, its commits land on top of it and wait for a repair.
- **An opening that a commit may follow waits for that look,** for a second at most. The commit waited for it before.
- **Beside a relay of 0.4.0,** the proof goes after the opening, and not beside it. That is one round more until the relays have been upgraded.

## Not built

| Option | Why not |
|---|---|
| One call for the name, the description and the commit | `table(name)` must fail or answer before any rows are given. And a voucher names the table's folder, so it cannot be signed until the id is known |
| Answer a name with the description, if that relay has the table and knows the caller's tag | It serves one call in twelve in `fleet`. In `ceiling` it spares only the sockets' thread, which is not the limit |
| Confirm all names by one shared look at the lake log, and give definitions from memory | It would save a get, or about a seventh of the thread. But a table that was just opened could have an old definition, transactions would pay a round to check that, and every opening would wait for the lake log's relay |
| Hold the opening's reply until the permit is put | It saves a call for new credentials. But a process that has written would wait for a put whenever it opened a table to read |
| Send small commits without asking for a turn | Leaving out all asking had made no clear difference, and a commit that has been sent must be withdrawn if its time runs out |
| Copies of `lake/marker` under other prefixes | Its date is what tells a lake from its copy. It shares its prefix with the roster, which by estimate so takes about 2,000 new processes a second. A larger crowd is throttled, and its first commits wait. The benchmark's handles do not get the marker at all |

## Wrong guesses

- **That a new budget may grow quickly until a cut has shown its effect.** After a stall of 2 s the backlog went a quarter to half a second sooner. But readers who filled a link then kept commits waiting over 3 s on two seeds of twelve, and on none without it. It is in `006a144e`, and `2f80446e` takes it out.
- **That the earlier lifting made those readers' test fail.** `readers_who_fill_a_relays_link_neither_crowd_out_commits_nor_go_to_the_bucket` misses its limit on the same 5 seeds of 36 with it and without it. So twelve seeds were too few to be sure of the quick growth's harm.
- **That a budget which no cut has preceded can simply be lifted.** A stall brings a cut too, as soon as the puts that it held up are counted. This was read from the code, and not run.

## Taken out

In `cd8bd486` a new process read two copies of the roster, and the roster itself only if they were absent. That took every new process off the prefix `lake/`, where crowds throttle the lake log's bookmark. But with no relay it cost a get and a round, and it doubled the gets of the copies.

It also made `so_do_the_inboxes_of_several_tables` fail on its third seed. That is chance: the test fails on 4 seeds of 20 with either way of reading the roster.
Its surge begins after a lull in which the leaders seem to have resigned, so a hundred writers catch up with six logs at once, and their gets keep the store full for 20 s or more. **That is not mended.** The roster's change is worth trying again once it is.
