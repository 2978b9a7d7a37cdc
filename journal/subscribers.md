# Subscribers

A program that followed a table had to poll `changes`, and to keep its own place. [docs/subscribers.md](../docs/subscribers.md) says what it does now.

## Where a place is saved

It had to be possible to save a place in the same transaction as the subscriber's output, and saving one must not slow the table's writers.

| Option | |
|---|---|
| A record in the table's own log | Cleanup would find it for nothing. But it takes the position that a lone writer holds, and as part of a transaction it makes every later commit wait for a verdict (R6) |
| In the lake log, riding on the verdict as a name does | Two new kinds of record, in a log that a user with rights by table may not write. Not built |
| A token in the output table | Exactly once already, but nobody could find it again from the name alone, and a subscriber may have no output table. Not built |
| **A token in one more table, `_subscribers`** | Chosen |

`cargo run -p ledgerline-scenarios --example places` has the first and the last, in simulated time on the `s3` profile, with no relay and 1,000 commits. For the first it writes an empty record. The lone writer's commit, p50 / p99 in ms:

| A commit every | No place is saved | In `_subscribers` | In the table's own log |
|---|---|---|---|
| 0.1 s | 42 / 132 | 42 / 132 | 101 / 377 |
| 1 s | 42 / 129 | 42 / 129 | 99 / 202 |
| 30 s | 43 / 131 | 43 / 131 | 99 / 222 |

With a token, epochs shut out an earlier instance, a repeated transaction adds nothing, and backups and policies treat the places as any table. The format gained one flag, by which a claim forgets the last sequence.
The price: the table shows in listings, a transaction can save only one place, cleanup reads two more logs when it has versions to expire, and all of a lake's subscribers' transactions queue in one log.

## Deleted keys

A delete by key stored only hashes. It now stores its keys too, as Arrow IPC beside the hashes, so they expire with the log and write sets leave them out. They stay in the commit up to 48 KiB, so that a delete of UUIDs that was one PUT still is.
Upserts are told from appends by the flag `amends` of their files. A transaction that rewrote its own files used to merge the two kinds, and now keeps them apart.

## Waiting

On the bucket alone the pause between looks is a quarter of the time since the last commit, up to a second. From the same example, with no place saved:

| A commit every | From the writer's call, p50 / p99 in ms | GETs a second |
|---|---|---|
| 0.1 s | 90 / 226 | 83 |
| 1 s | 203 / 507 | 27 |
| 30 s | 585 / 1,542 | 3.6 |

Each read runs on a task of its own. Otherwise a caller that polls with a timeout shorter than a GET would start the same read for ever.

A relay encloses carried files in the commits that it hands out, as a writer does in a request, so the subscriber needed no new code to read them. It first enclosed small uploaded files too.
That held each commit back for a GET, and failed the test that subscribers hear of a commit when its writer does. So those are fetched by each subscriber.
Over 200 commits in simulated time, everyone together made 177 GETs with one subscriber and 204 with a hundred; if the writer went round the relays, 1,028 and 1,010.

## A hundred subscribers

`subscribers` for 45 s with a history of 100,000 commits, on eleven virtual machines of 8 cores: one for a store of three nodes, one for each relay, and the rest for writers and subscribers.
Their traffic went through tunnels, and their clocks were within 3 ms in the one run where that was noted. Waits are p50 / p99 in ms. Every stream was audited, and none had a wrong row.

| Relays | Until each subscriber has the rows | `append` | Requests a second by each subscriber | Dollars a million |
|---|---|---|---|---|
| 2 | 89 / 1,206 | 67 / 220 | 0.08 | 2.26 |
| 4 | 91 / 1,107 | 69 / 168 | 0.15 | 2.65 |
| 4 | 123 / never: a quarter had not come 4 s after the end | 93 / 2,687 | 27 | 3.55 |

**The limit of 250 ms is missed.** In the first run the p99 of the first eight seconds, when every process is new, was 391 to 2,591 ms. Of the 37 seconds after that, 31 were under 250 ms,
and the worst, at 503 to 756, mostly held a burst of 100 commits. Twice the relays did not help, so their bandwidth is not shown to be the cause. It has not been found.
A subscriber took 0.085 of a core to decode 300,000 rows a second.

**The third run collapsed** at 29 s, and had not recovered by its end. PUTs became slow, and over the run 0.28 files were uploaded for each commit, and 7.9 such files fetched.
The likely loop is that a committer with no room has writers upload, each upload is then fetched a hundred times, and that keeps the store slow. So leaving uploaded files to the subscribers was a mistake under load.
A relay should fetch small ones once, without holding back the commit for those who do not want its rows.

`storm-scan`, run once in the same way, took 1.9 s at the median and 4.9 s at most, against a limit of 0.6 s. Its maintainer made no compaction in the 45 s, so those are scans of up to 13,000 carried files.
In 25 s on one busy machine the maintainer made 22, and a scan took 1.0 s and at most 3.3. It may be that the first maintainer saw the table while it was idle, and so left it alone for minutes.

## What the simulation found

Nothing in subscribers, in 2,300 seeds. But one of those had a snapshot miss a commit (P5). The snapshot had read on from a head with verdicts applied, and met a later part whose verdict had lapsed.
That has the table's head read again, and the new head lacked the earlier verdict, which nobody asked for again. Now the verdicts are looked up for whichever head is returned.

A ninth mutant, in which those who wait look at the bucket only once, passed 1,500 seeds. Each wait begins again after 20 s, so it cost only time, and it was dropped.
