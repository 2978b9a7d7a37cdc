# Crowds of readers and subscribers

**Problem.** At 30% of `fleet` the hottest table's relay sent 216 MB a second on a link of 250, and its subscribers were seconds behind. At full size, callers who had left their relays fetched the lake log's root at 426 MB a second.
[The spec](../spec/commits.md#crowds) has what was built, and [hot-plans.md](hot-plans.md) what one plan costs.

## The roofline

That table has about 2,100 reads of its head a second. Each needs some 100 kB of recent commits and 150 kB of manifest, so 500 MB a second in all, which eleven other relays can share.
Its own relay need only tell each of them what is new: 3,000 commits of 40 bytes a second, and a state of a few kB for each look.
Its ten subscribers want 700 MB a second. No relay can send even three copies, and the store has it in packs of 512 KiB, which is 140 gets a second for each.

## Heads

| Option | |
|---|---|
| The table's relay names the head, and the caller fetches it from another | Its calls would still follow the readers, and each read takes a second call |
| Every read goes to the caller's own relay, which asks the table's | Each read of a quiet table would need two proofs of rights, and a hop |
| Other relays follow the log in the bucket | It needs no protocol. But a look by a relay that does not hold the log is two or three rounds, and the limit is 220 ms. It is kept for when the table's relay gives no answer |
| Other relays are sent the segments | They would be warm for a failover. But a head that came from a peer would reach their committers, and so touch the rules for lost segments |
| **The table's relay sends callers on, once it has sent enough, and the others share their calls to it** | Nothing changes for a table that few read. No state says that a table is crowded: whoever calls while it is in debt is sent on for about a minute |

The passing relay shows a reader's voucher. I first meant to use the grant by which relays ask each other for verdicts, but that proves a right to write, so anyone who may only write could have read the table.

`hot_plans.rs` counts each relay's replies in simulated time, with six relays. Each reader is a new handle, so each calls the table's relay once, and gets a few bytes if it is sent on. One run each.

| Reads a second | The table's relay sends, in MB a second | Each other relay | Reads wait, p50 / p99 in ms |
|---|--:|--:|---|
| 300, before | 33 | 8 | 119 / 204 |
| 2,100, after | 27 | 98 | 133 / 233 |

At 2,100 the first row would have been about 230 by arithmetic. Of the 27, about 11 is what that relay still serves itself, and the rest goes mostly to its five peers.
The second call costs the p99 about 30 ms, which is the wait for a shared call and two hops.

## Subscribers

A passing relay is one subscriber of the table's, and keeps the last five seconds. A subscriber that it does not reach gets a feed that this relay reads from the bucket, so laggards add nothing to the table's relay either.

Files go by a rule of their own, on the table's rate and not the relay's. A budget of 100 MB a second for each feed would have sent the hundred subscribers of `subscribers` to the store, where they waited 267 ms against a limit of 250.
To leave out whatever lies in a pack would have done the same to every burst, which is the p99.

A subscriber that is sent only places fetches each pack whole, and keeps the last 48 MiB. A transaction's files become commits later than their neighbours do, so ranges would have taken three times the requests, by arithmetic.
It fetches the next commits while its caller decodes the last.

`subscribers` has two relays, so its hundred are sent on to the one that does not commit. These are p99s in ms, of three alternating runs of 20 s on 32 quiet cores, with a history of 20,000. Other changes lie between the two builds too.
The fetching of packs was not timed, as that table gains only 7 MB a second.

| | Before | After | Limit |
|---|---|---|--:|
| Until a subscriber has the rows | 298, 189, 203 | 245, 219, 187 | 250 |
| Its writers' appends | 225, 145, 148 | 134, 130, 123 | 120 |

## The herd

A fifth of the analysts read a pin, whose name only the lake log can confirm. Any slowness of one relay sent that lookup to the bucket, and the process then followed the log for 30 s.
A part that was undecided for over a second led there too, since the lake's summary has only its last 128 verdicts. These were found by reading, and each now has a test.

| A caller used to | Now |
|---|---|
| Go to the bucket when its relay was slow | It asks one other relay first |
| Open the lake log when that failed | While relays live, it asks the store whether the root is over 128 KiB, and if so gives `UnavailableError` |
| Take one late ping for a firewall before all relays | It pings a second one |
| Read the root for a verdict that the summary lacked | In a large lake it reads the segments since its part began, up to 256 |

A maintainer goes to the bucket all the same. Otherwise upkeep would stop just when readers crowd, and make each read dearer.

**On separate machines this shrank the herd, and did not end it.** These are single runs, on hosts that others shared. At 30% of `fleet` the busiest relay sent 99 MB a second, where it had sent 216, and a read took 3.5 to 4.3 ms of its reader's processor.
The full size still collapsed in 3 s. Analysts made 18,400 gets a second of the lake log, and fetched its root at 88 MB a second. They also asked for beacons 16,100 times a second, and 40% of those gets were throttled.
From reading, a beacon that cannot be had counts as none while the bucket answers, so those callers take slow relays for dead, and the rules above no longer hold them back. Relays fetched that root 96 times a second too, and the cause of that was not found.

**With no relay alive, some calls still read every name:** a pin, a name with no true label, and a transaction that reads. A table's latest version, an old one and a snapshot need only labels.
A pin's label and its tables' own logs would nearly do, since a name goes last. But after a repair and a failed put of the label, that would give the wrong pin. An index of names beside the root would do it all, and is not built.

## Where it meets other features

A passed head is the table's relay's own report, and passed commits are its own replies. So most features meet nothing new. Two relays in three send readers on in every seed of the simulation, and every other one does in the black-box check, where that runs with vouchers. In `check-passing` all do, and their counters must show it. [A hunt](reviews/passed-reads-and-openings.md) found no wrong answer.

| With | | Tested by |
|---|---|---|
| Open handles, changes of columns, drop and undrop | Definitions come in the report and in the commits. When the table's relay will not go on, the window ends, and the subscriber finds out why from the log | The simulation |
| Transactions and redone statements | Verdicts are applied by the table's relay, after the call began. A cut leaves out later ones as before | The simulation, and the model |
| Keys | Changes by key are whole commits. Readers who wait for a resolve are never sent on | The simulation |
| Carried files, compaction and adopted files | A repacked block lists the same files, with their places and seals | `manifest/tests/model.rs` |
| Vacuum, erasure and pins | Each report has the fence, the floors and the pins of its own look. A passing relay keeps commits for seconds, and sections for as long as they are the newest | The simulation |
| Subscribers | Above | `scenarios/crowded.rs` |
| Backup and repair | A copy's vouchers fail at every relay. A section is named by its last commit, and a window goes by a commit's time, so a version that is given again is not mistaken | The model, and the simulation's lost segments |
| The catalog and the connectors | They read through the same handle | Not tested |
| Read-only callers | Each relay judges the caller's own voucher, even before it sends one on | `scenarios/crowded.rs` |
| A lake with no relay, or one | Nobody is sent on | The existing tests |
