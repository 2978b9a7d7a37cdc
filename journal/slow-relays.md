# A slow relay stands aside

**Problem.** A relay that was slow but answered its pings kept its logs, and every transaction that touched it held up sound tables. On separate machines, one relay of twelve that lost 63% of its cores to its host sank a run at 40% of `fleet`, which held without it.
That relay had been sound five minutes before, so no check at the start helps. [Earlier work](transactions-at-scale.md#not-built-moving-logs-off-a-slow-relay) found no simple rule that tells such a relay from one that is slow by its own load.

## The rule

A relay compares itself with its peers, by what their answers to its pings say. **Its load explains its slowness only if no relay, itself included, is known to carry that load well.** Otherwise it takes itself off the roster. [The specification](../spec/commits.md#relays) has the numbers.

| Choice | Why |
|---|---|
| It judges itself | Peers would have to agree, and a sick one finds all the others slow. A relay that is too sick to write the roster is struck as a dead one is |
| It leaves the roster, and has no mark in it | Callers and relays of 0.4.0 then follow with no change, by the path that every restart takes |
| It goes by means, and not medians | A starved machine answers most pings at once, and a lossy one seven in eight |
| Its timers count, beside its pings | With two relays, pings cannot tell which is slow |
| Its get of the roster counts | A relay may be far only from the bucket. All relays read that key equally often, so a slow shard or a slow store shows in all alike. A quantile of all gets was not used, since a busy relay's moves sooner than an idle one's |
| An idle relay leaves too | The move is then free, and the slowness cannot be its load's |
| One moves at a time, and the heir of the lake log keeps it for a minute | At half of `fleet`, on machines that lost 10 to 60% of their cores by turns, four relays stood aside within 35 s and five were the coordinator. Each such move aborted most attempts, and the run collapsed. This rule came afterwards, and has not run there |
| Two thirds must stay | Hosts fail in turn, and each absence lasts 30 s or more |

A relay that slowly reaches its limit has carried nearly that load well, so it leaves once. Its heir has never carried so much, and stays. The first is then well and its heir is not, so it returns and forgets what it had carried. No table goes round the ring.

## Figures

On real processes, one relay of four was stopped for 270 ms in every 300, under 300 commits a second. These are waits in ms, from two seconds after that began, in runs on twelve cores of a very busy machine.
The last three pairs alternated. The build did not yet have the patience after a false alarm.

| | The release before | As built |
|---|---|---|
| Transactions' median | 1,867, 2,189, 1,251 | 195; 588, 387, 291 |
| Appends' p99 | 2,625, 2,992, 1,636 | 318; 1,132, 1,698, 471 |
| The machine's load average | 133, 211, 160 | 97; 151, 234, 184 |

**A heavier case is not shown to be mended.** With 20,000 tables, 500 commits a second and a relay of one thread that runs a sixth of the time, the longest commit may take 3 s. It took 22 s at a load average of 223, where the release before took 12 s at 173.
Whether the relay left in that run was not recorded. With 6,000 tables it stood aside after 3.1 s, and the longest commit took 5.3 s, though the median was over 300 ms before the fault.

`examples/moves.rs` has twelve relays and 700 commits a second in simulated time, of which a tenth are transactions. With `sick=1 skip=2`, an ordinary relay stands still for 270 ms in every 300. These are of one seed, in ms.

| | Before | Seconds 4 to 7 of the fault, if it stays | If it stands aside, after 2.6 s |
|---|--:|--:|--:|
| Transactions' median, by second | 265 to 275 | 1,464 to 2,789 | 269 to 279 |
| The longest append | 295 | 4,751 | 262 |
| Aborts a second | 0 | 109 to 141 | 0 |

## What failed

The first two are in "Try ways of handing logs over and of sparing pings, each behind a variable", and the next commit takes them out.

- **To warm the heirs' logs just before leaving** took about 20 ms off the longest waits of the move, on one seed. It was not worth a field.
- **To go on committing what still reaches it** made those waits 140 to 200 ms longer than to pass it on.
- **To pass requests on from the moment of its decision.** Its peers went on sending it parts for half a second, so it raced its heir for one log. On two seeds of three, 156 and 183 attempts were aborted. It now changes nothing until it has written the roster, and none is.
- **I thought that a lossy relay would be found as quickly as a starved one.** It took 4 to 10 s, since its late pings were given up and so never measured. [That was a bug of its own.](bugs/late-relays-were-given-up-again-and-again.md) It now takes 4 to 5.5 s.
- With all relays lossy, one left on one seed of six. Its means probably rested on too few pings, so a relay in doubt now pings as often as a busy one.

## Placement is unchanged

Rendezvous hashing gives the hottest table's relay and the coordinator a twelfth of the other tables too. These are single runs of the release before.

| | The least busy relay | The mean | The two busiest |
|---|--:|--:|--:|
| 40% of `fleet`, on separate machines: % of cores computing | | 15 | 27 and 26 |
| The same: thousands of packets a second, where a link takes about 100 | | 46 | 64 and 62 |
| `fleet` at full size, collapsed: the same | | 72 | 102 and 78 |
| A twentieth of `fleet`, on one machine: seconds of processor time in 15 s | 2.6 | 3.7 | 7.4 and 5.4 |

So the busiest relay fills first, at about 1.4 times the mean by packets. But it is not what gave way: at 40% it was idle for 41% of the time, and the full size collapsed with every kind of machine over 40% idle.
By arithmetic, to relieve both of all other tables would take the most packets from 64 to 51.

| Rule | |
|---|---|
| The coordinator takes no tables | Not built. It needs no measuring, but helps the hottest relay only in the one lake of twelve where they are the same, and adds a tenth to its other tables in the rest |
| A busy relay lists a smaller share in the roster | Not built. Callers read the roster every 15 s, and meanwhile that relay would pass their commits on, which is more work for it. Relays of 0.4.0 would race the others for those tables |

## What is left

- A relay that is the busiest by far from the moment that it falls sick, and has never carried that load well, stays. So does any while most of its peers have no room.
- In a run of `fleet` that collapsed, on sick machines, three relays stood aside and the coordinator moved twice. Whether their machines or their load were at fault is not known. Load is counted in bytes, which understates a coordinator's, and a link that is full of small packets.
- A fault that delays only the calls to a relay, and none of its own, is not noticed.
- Readers learn of a move from the roster, so some ask the slow relay for up to 15 s more.
- A relay that is far from most of its peers stands aside for good, however near the bucket is.
