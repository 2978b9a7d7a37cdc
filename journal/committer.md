# A committer that can be read

**Problem.** Changes by key, carried rows and reads through relays all have to add to the commit path, and it had no room. The committer was 19 fields that nine `impl` blocks shared.
Its safety rules lay among the timers of five inbox roles, in a circle of eight files, and one handle did the reading, the committing and the relays.

## The shape

`log` reads, `commit` commits, and `inbox` and `relay` are routes to a committer (`032bfa1`). The committer is three things:

| | Has | May |
|---|---|---|
| `Machine` | the tip, the confirmed head, the requests, the hold | decide records and answers. It has no I/O, clock or chance |
| `Tactics` | timers and counts | look at the machine, and choose to read, claim or wait |
| `Committer` | both, and the futures under way | carry out actions, and report how they ended |

A route has one method that matters, `submit`. A whole transaction is just another request, whose answer may be "coordinate it yourself". That made three ways of starting one into one loop.

## Getting the inbox out

A relay calls a committer from outside. The inbox was the hard part, as it must stop a committer from claiming the moment that a read shows a leader.

| Option | |
|---|---|
| A trait of hooks, which the committer calls at each step | Not built. It is the old circle with an interface drawn through it: the committer would still run the inbox's roles |
| A task of its own, with messages and a watched status | Not built. The committer reads the log and claims in one step, so it would depose a leader before the inbox heard of it |
| Take the lanes out of the segments, and give each leader a term of its own | Not built. Losing a race is how a writer learns of a leader at no cost, and every change of leader would lose the posts under way |
| **The inbox owns a committer, and gives it orders at each step** | Chosen. Calls go one way. A segment still carries a notice about the inbox, which the machine copies without reading |

The first build matched the old one in all 19 simulated loads, so the protocol had survived the move. [Removals](removals-committing.md) has those figures.

## What the pure machine bought

A test now races two machines against a model bucket, with every effect and report delayed at random, in 3,000 runs of 300 steps and about 3 s. Five faults were put in by hand, and it caught each within a second:
no floor read, a hold on an unconfirmed tip, a hold used twice, deleting a kept position, and answering from the tip. The exhaustive model still has its own copy of these rules.

Verdicts used to be forgotten by a timer. The machine has no clock, so it keeps one for as long as a head or a request has a use for it, which is simpler.

## What a new reader found

Someone who had never seen the code was given ARCHITECTURE.md and the `commit` crate, and explained the pause, the lost reply, the trimmed log and the hold correctly. They also found two holes in my argument (`ef922c1`).

- **A hold needs one machine for each log in a process,** and nothing said or ensured that. Each route kept its own workers, so a writer with two routes could have lost a commit. None had two. The workers now belong to the writer.
- **"Its ancestors are true as well" did not follow.** It needs the premise that cleanup never trims the last segment, which only my test stated.

I had also written that everything between the writer and the machine "may be wrong at no cost but time". A route that undercounts its copies would have a saved commit called unsaved. Eight comments were wrong or overstated, and five were riddles.

## What it cost

I expected the split to shrink the code, and it grew. The aim was fewer lines than before, and **that is missed**.

| Lines of `src` in log, commit, inbox and relay | All | Without comments and blanks | Constants |
|---|---|---|---|
| `b37665f` | 7,675 | 6,071 | 134 |
| With the fixes of the same day, before the split | 8,159 | 6,432 | 136 |
| After the split and the removals (`309ba93`) | 9,016 | 6,867 | 133 |

Fields that were shared became arguments, events and actions, and each boundary has its documented types. Over forty mechanisms were switched off, and those that could go were a few lines each.
The large ones (holds, the coordinator, write sets, the relay's admission control) each prevent a measured collapse or carry the headline figure.

## Old against new

`b37665f` and `f97fdff` took turns on a quiet 32-core machine, three runs each, of 20 s on a history of 100,000 commits. Nothing was unsaved. Waits are in ms, and every run is given.

| | `storm` old | new | `storm-bucket` old | new | `corvid` old | new |
|---|---|---|---|---|---|---|
| Append, p99 | 103, 117, 105 | 119, 111, 148 | 470, 529, 435 | 477, 482, 495 | 130, 164, 160 | 139, 150, 144 |
| The same after the start | 96, 101, 104 | 107, 108, 103 | 463, 526, 432 | 479, 487, 448 | 127, 169, 167 | 120, 132, 125 |
| A first commit, p50 | 288, 292, 292 | **312, 306, 347** | 558, 677, 553 | 522, 543, 564 | 168, 170, 165 | **189, 189, 187** |
| Dollars a million | 2.99, 3.07, 3.09 | **3.81, 3.67, 4.09** | 17.5, 17.8, 17.7 | 16.1, 17.3, 16.4 | 11.8, 11.8, 11.8 | **12.2, 12.5, 12.3** |
| The same after the start | 2.12, 2.15, 2.23 | 1.99, 1.96, 2.05 | 15.0, 14.9, 14.9 | 14.1, 15.2, 14.7 | 10.5, 10.6, 10.6 | 10.3, 10.5, 10.4 |

Once writers have started, the two are alike. What is in bold is outside the noise, and fits the price of [dropping relays' lookups of names](name-lookups.md): each new writer reads its table's log once.
So does a writer's memory, which rose from 0.3 MB to about 1, and the peak of CPU at the start of `storm`, from 5 cores to 11.

The four workloads then ran in full, the same way, with `5cd4a4c` as the new one. All 24 runs saved everything. The host was busier during two of the new rounds.

| | Old | New |
|---|---|---|
| `storm`, append p99 | 100, 105, 111 | 110, 114, 111 |
| `storm-bucket` | 458, 448, 441 | 483, 442, 458 |
| `corvid` | 139, 131, 127 | 135, 158, 139 |
| `corvid`, multi-table p99 | 193, 192, 179 | 186, 243, 200 |
| `stalls`, append p99 | 1,177, 1,202, 1,707 | 1,264, 1,005, 962 |
| `stalls`, an outage's drain in s | 0.79, 0.83, 0.77 | 0.93, 0.97, 0.78 |

No median of an append's p99 is above the old range. But **these were worse in all three runs**, so "within noise" holds only in part:

| | Old | New |
|---|---|---|
| `storm`, dollars a million | 2.26 to 2.34 | 2.40 to 2.61 |
| A first commit's p50: `storm`; `corvid`; `stalls` | 289 to 297; 154; 162 to 164 | 298 to 323; 172 to 175; 183 to 187 |
| `corvid`, a first read; a snapshot | 336 to 342; 270 to 292 | 379 to 397; 312 to 367 |
| `corvid`, the worst table's p99 | 136 to 151 | 164 to 253 |
| `corvid`, multi-table p99.9 | 201 to 283 | 347 to 745 |
| `stalls`, the worst table's p50 | 36 to 49 | 60 to 66 |

The lookups account for first commits and first reads, and snapshots now pay for [being ordered](ordered.md). The last three rows are not explained. One `storm-bucket` run had a first commit's p99 of 1,044 ms, against a limit of 1,000.
