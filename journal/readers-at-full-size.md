# What readers cost the commits

**Problem.** At 40% of `fleet`, a read took 4.4 gets: 2.1 of tables' logs and 1.2 of the lake log by relays, and 1.1 by the reader. Relays sent about 90 kB for each, and its opening took 119 ms at the median.
At full size, analysts asked for beacons 24,700 times a second, half in vain, and those who had left their relays made 13,900 gets of the lake log.
[The spec](../spec/commits.md#reading-through-a-relay) has what was built.

## The least that a fresh read needs

These are from a trace of every request of a small run.

| The table's relay | Gets | Rounds | The least |
|---|---|--:|---|
| Holds the log | The next position. If 4 s have passed, the bookmark and one or two receipts too | 1 | The same |
| Has read it | The next position and the bookmark; then the floor and a receipt | 2 | The same |
| Has not | The hint, the bookmark, four positions and the voucher; then the floor and a receipt | 2 | 8 of those 9, for a log of two segments |

I expected to find waste here, and found almost none. Any writer may go to the bucket, so only the bucket can say that a table has not changed, and each read of a quiet table needs its own look.
An empty position proves nothing without a hold or a floor, and a lost segment shows only in its receipt or the bookmark. **So these gets still follow the reads, at 2.6 for each, and not what changes.** To do better, a promise would have to rest on a clock, or every writer would have to tell the relay.
The waste was all in the lake log, in labels, and in what overload adds.

## What was changed

| Before | Now |
|---|---|
| Each read of a pin fetched the pin's label, twice. That is one key, for a fifth of all reads | The guess comes from the handle's last lookup, or from a relay's memory. A handle also keeps the pin's snapshot |
| Each relay looked at the lake log to confirm a name, and so read all its segments and receipts | It asks the lake log's relay, which holds that log, in one call for all who wait |
| Looks at a log began 40 ms apart on any busy relay | 10 ms, if six calls are waiting and the log is held |
| Eight looks at a log that another process writes were under way at once, and each fetched all its new segments | Two, for readers. With writers' too, a test of sick relays missed its limit on one seed of 27 |
| Relays sent every piece of every manifest | Beyond 48 MiB a second, long ranges come from the bucket |
| A beacon was one key | It has a copy for every two relays, each under its own prefix |
| A late roster, or 350 ms of silence, sent a new process to the lake's root | In a large lake it waits for the roster, and gives three relays 2 s |
| A process that had read the lake log gave relays one second, for the next 30 | Only while it is at most 44 positions behind |
| A read that two living relays left unanswered went to the bucket, where its verdicts took about 64 gets of the lake log | In a large lake it gets `UnavailableError` |

Three alternating runs of a small `fleet`, on twelve cores of a machine whose load average was 144 to 168: 12 s, 5,000 tables, four relays, 300 commits and 800 reads a second.
The later build has all but the fourth row. It also has other changes, to the store and to slow relays, so the waits are only a hint. Each count belongs to one change.

| | Before | After | By |
|---|---|---|---|
| Analysts' gets of labels, a second | 439, 448, 434 | 186, 189, 185 | Pins' guesses |
| Relays' gets of the lake log's receipts, floor and bookmark, for readers | 477, 452, 473 | 100, 102, 115 | Asking for names |
| Their gets of its segments | 773, 767, 755 | 474, 493, 543 | The same, less what earlier looks add |
| Their gets of tables' segments | 1,298, 1,277, 1,334 | 1,325, 1,358, 1,324 | Earlier looks |
| Requests for a read, in all | 5.2, 5.1, 5.2 | 4.1, 4.1, 4.1 | |
| A pin's p99, in ms | 347, 394, 334 | 191, 175, 147 | |
| The latest version's | 260, 315, 252 | 205, 189, 176 | |
| A first read's | 522, 532, 421 | 376, 348, 376 | |
| Analysts' cores | 1.28, 1.26, 1.36 | 1.20, 1.27, 1.29 | |
| Relays' cores | 2.66, 2.63, 2.85 | 2.69, 2.90, 2.92 | |

The rules for overload have tests in `scenarios/crowded.rs`, and no timing of their own.

**On separate machines the full size still collapsed,** in one run of that build with transactions and one without. With them, analysts made 4,600 gets a second of the lake log where they had made 13,900, and 13,200 of beacons, of which 7% failed where 52% had.
Without them they made 32,800 gets of beacons, and 36% failed. That build read a second key whenever a copy was old, which it no longer does. Analysts fetched 430 MB a second of manifests from the store, which would have been 36 more on each relay's link.
Relays made three gets of tables' segments for each read, where a healthy one makes 1.6. That the rest came from relays which stood in for slow ones is inferred, and is the reason for the fourth row.

## What lost

| Option | Why |
|---|---|
| Leave out of a report an outline that the passing relay holds | It has about five calls under way, so what it held when it asked is seldom the newest. With 60 readers the table's relay sent 0.90 to 1.03 MB in 4 s without, and 0.89 to 1.02 with. It is in "Leave out of a report an outline that the passing relay holds", and the next commit takes it out. Those calls are now 20 ms apart, and not 15 |
| Wait one get's time before passing a holder's own claim | By arithmetic it saves 2% of all requests, and adds 30 ms to the slowest reads. Not built |
| Each reader uses one relay for everything | It needs a twelfth of the connections. But each read takes a hop, and by arithmetic 2,700 more vouchers a second. Not built |
| Leave the bounds out of a plan with no filter | They are a third to a half of a manifest's bytes, but engines and compaction take them from any plan. Not built |

## What is left

- **A read takes 1.6 ms of its reader's processor, as before.** The profile is flat. Allocation, copying and MessagePack have about 5% each, key agreements 2%, and building a hot table's files 5%. Inlining that last gained nothing that these runs can show.
- **A first read misses its 220 ms,** and so does a snapshot, which reads its heads two or three times.
- **A hot table's plan is about 40 bytes for each small file.** So its readers' bytes grow with the square of the load, until files are merged sooner.
- **The hottest table's subscribers were left alone.** Their rows already come from the store, and not through a relay.
- With no relay alive, a pin is still looked up in the lake's whole root.
