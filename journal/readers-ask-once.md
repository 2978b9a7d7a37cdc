# Readers ask once

**Problem.** A cold read was 44 requests, and nothing bounded all readers together, so at a thousand a second they filled the store and commits waited up to 22 s.
New writers read their table's log too: 5,000 of them, on a store of 20,000 requests a second, [waited 28 s](name-lookups.md) for a first commit. [docs/readers.md](../docs/readers.md) has what was built.

## What to ask

None of the first three was built.

| Option | Verdict |
|---|---|
| The relay as a cache of objects | The floor and the 404 must be fresh, so those would still follow the readers |
| One call that gives a whole snapshot | Names, pins, rounds and expiry would each have a second form, with its own argument for safety |
| A head with its commits, as a summary is | A snapshot reads a head three times, and opening a table needs no commits |
| **A small head, which is fresh, and then contents, which never change** | Only one query has a rule about time. All above it is the code that reads a bucket |

Probes overlap, 20 ms apart, and the lake log's goes together with the table's. A commit that was acknowledged before the call had its verdict before the call, so their order does not matter.

## Whom to believe

A reader who cannot write can show a secret from the bucket. The hard part is the other way round: a copy of a lake has every byte that the original had.
Addresses differ for one store and can agree for two, and `cp -a` keeps an object's time. Only something written after the reader's call tells them apart, so the relay writes an echo.
That takes a put, so a reader proves one relay, which forwards to the rest, and the first read goes on meanwhile.

`first_call 2000`, in simulated time: the median wait in ms, and the process's own requests, with the most of 100. The hot table takes transactions.

| | Before | With a relay | With none |
|---|---|---|---|
| Read and plan the hot table | 242 and 48, without the plan | 124, 3 (5) | 242, 23 (32) |
| The same, opening it first | | 180, 3 (4) | 321, 33 (49) |
| A snapshot of two | | 170, 3 (5) | 430, 56 (78) |
| Eight seconds ago | | 114, 3 (4) | 279, 46 (75) |
| A young, quiet table | | 110, 3 (4) | 134, 14 (18) |
| A first commit | 285, 25 | 271, 10 (12) | 543, 26 (41) |

Beyond three they are hedges. With no relay, only a plain read got under 25, by fewer copies and narrower probes, and from 46. The past needs up to 32 segments, and a snapshot reads each table again.
So summaries and labels stay: without them the bucket alone would be further off still. `recheck` became the relay's probe. `be_thrifty` and the lobby serve commits, and I did not measure them again.

The 5,000 writers now wait 2,134 ms at the median, and later commits 56. That is not the 332 of the first lookups: each new writer makes ten requests, and the store needs two seconds for them all.

## What went wrong

- **One pool for all reads.** With 3,000 reads of old versions on a slow store, 12 succeeded. Replays had filled the pool, every later round of each queued behind the rest, and the shared probes starved too.
  Replays now have their own pool, and a fixed number of turns.
- **A firewall.** A reader took 0.6 s to give up on each relay. Silence cannot tell a wall from a crowd, but a bare connection can, since the kernel accepts it.
- **I took every new process for a reader.** At the start of `tenfold-lake`, with 20 rows a commit, 305 commits failed because the opening of their table was refused. Two in five commits there are a writer's first to that table, and each went through
  the threads for reads. Opening is now never refused, and a process that has written opens its tables among the commits, as it used to.
- **I guarded threads, memory and the store, and forgot the network.** In the first `flood`, the machine with both relays was nearly half idle, yet readers made 55 requests each and writers went to the inbox: they had all taken the relays for dead.
  I take it that reports had crowded out the pings. Reports are now paced, and a reader who finds every relay silent looks in the bucket for a pulse.
- **The simulation did not catch the mutant that shares an earlier probe**, in 1,500 seeds. Its readers seldom overlapped on one table, so now they also read in crowds.
  It is then caught by 5 seeds of 574.

## On separate machines

Five store nodes of 6 cores, and seven or nine machines of 8 for the rest, with tunnels between them. One run each, all checked. Waits are p50 / p99 in ms.
"First" is the code before the last three fixes above, on another set of machines.

| | Appends | Multi-table | An analyst's first read | Reads a second | Refused, or never ended | Requests a read |
|---|---|---|---|---|---|---|
| `flood`, first, both relays on one machine | 129 never saved | | 16,087 / endless | 1,387 | 11% | 55 |
| `flood`, 300,000 commits of history | 82 / 245 | 250 / 481 | 456 / endless | 2,707 | 3.6% | 2.9 |
| The same with no analysts | p99 under 200 | 187 / 352 | | | | |
| `tenfold-lake`, 20 rows a commit, first | 149 / 4,844 | 380 / 5,534 | 311 / 5,665 | 993 | 0.6% | 3.0 |
| `tenfold-lake`, 20 rows a commit | 119 / 816 | 277 / 2,203 | 295 / 2,856 | 993 | none | 3.1 |
| `tenfold-lake` as written, first | 1,922 / 18,825 | 12,746 / 25,747 | 10,355 / endless | 524 | 3.4% | 17 |
| The same with no analysts | 877 / 15,223 | 10,445 / 21,520 | | | | |
| `tenfold-lake` as written | 3,169 / 17,915 | 12,355 / 24,755 | 8,671 / endless | 459 | 29% | 7.1 |

**`flood` no longer collapses, but misses its limit**: transactions took 1.37 times as long. Two compactions of 42 failed too, perhaps because a compactor that has not yet written counts as a reader.
Relays now pay for the readers, so the bill for a million commits went from $11 to $24.

**`tenfold-lake` misses both limits.** With small commits the cold start is the worst of it: after five seconds the appends' p99 is 264, and after nine the reads' is 500 to 580.
As written it collapses with no readers at all. The store's put was then 79 / 687, so I suspect the bytes of 3,000 files a second, and after that the coordinator's 128 turns. I have not shown either.

A whole-lake snapshot of 200 tables under 20 writers takes 1,024 ms through a relay, in simulated time, against 1,336 from the bucket. That was with 64 tables at once. It is now 256, which I have not measured.
