# Checking from outside, while the evidence expires

**The problem.** To check a read row by row, the checker must know which write sits at each version. Writers usually
know, but the cases that matter are those in which they do not: killed, frozen, or told "unknown". The table knows,
but cleanup must run with a retention of seconds, or no zombie would ever meet it. So the history is gone by the end.

**Options.** None was measured; they were weighed on paper.

| Option | Why not |
|---|---|
| Read the log objects from the bucket | It needs a second implementation of the format, and trusts the log that is on trial |
| Search for any order that explains the reads, as Porcupine does | Each unanswered write doubles the search, and a hot table has hundreds |
| An auditor that follows each table | After an outage it races the cleaners, and the faults under test would blind it |
| **A cleaner notes each version before it vacuums** | Chosen. Whatever stops the noting also stops the expiry |

What is noted only *places* a write, by the tag in its rows. The expected rows come from what the writer said it would
send, so a system that lied alike in `changes` and in `scan` would still be caught.

**Digests, not rows.** A run reads millions of rows. A read notes their count and the sum of their hashes, which the
model keeps up to date for each lane as it replays. The price is that a mismatch names the read and not the row. The
digest of each version's changes usually names the commit.

**Zombies freeze themselves.** A signal from outside lands between two given requests only by luck. A proxy inside the
zombie's process counts its requests and stops the process at the chosen one, so a grid can cover each step of each call.

**Deciding crowded keys.** With five client machines, Porcupine ran out of time on 58 of 1,515 keys. The guess was unanswered writes, but no key
had more than eight. The cause was the 50 ms allowed for clocks, which made up to 34 *answered* calls overlap. On that record:

| Search | Undecided | Time |
|---|--:|--:|
| Plain, a minute for each key | 58 | |
| Keep only the outermost gets of a value, and serve like calls in order; 5 s a key | 12 | 34 s |
| **Like calls in order; a get or a 412 as soon as it fits; no overwriting of a value still to be read** | 0 | 1.2 s |

Dropping the unanswered writes that nobody read is not sound here, since one may be all that explains a 412. The chosen rules drop no call.
On 50,000 random histories they give plain Porcupine's verdict, and with clocks trusted to 10 ms both name the same 821 keys.

**Why Corvid's load was not saved.** The first form had Corvid's numbers of clients, but not their habits. With the new load as the base, each old habit was
put back alone. These are single runs of 45 s on 200 tables, held to 12 cores of a busy machine:

| Put back | Saved, of 300 a second |
|---|--:|
| Nothing | 298 |
| Compactors at `normal` effort every second, and cleaners ten times as often | 294 |
| Merges one after another, not one a minute | 274 |
| Every read fetches rows, and every verification may be of a hot table | 266 |
| **Two clients in five use no relay** | 88 |
| 3,000 analysts with a handle each | It collapsed, perhaps in the rig's own proxies, and was stopped after 200 s |

Whole-table reads were the suspect, and were the lesser cause. Of the 15,000 requests a second that remain, four in five are gets of log segments.

**Reaching the lake log's trimming** takes ten minutes, which no routine run has. Faking steady clocks was not tried, as timed waits go to the kernel with
the faked time. So the store starts 570 s behind and leaps. To a process that lives through it, that is a suspended machine, and it showed a relay that never looked at the clock again.

**Short cuts that the load never took.** Readers came to go by gists and labels, but only when a handle is new, a log is busy, or a pin has over an hour left.
The load's handles were nearly all warm, its renamed tables were idle, and its longest pin lasted exactly an hour. So `--newcomers` has one client swap, drop and reuse the names of
busy tables and of a month's pin, while new and drowsy handles read them. With one writer the states form a line, and each read must equal one that was current while it ran. Four
bugs were planted to see that the short cuts are reached, and [each was caught](../internals/checks.md#it-can-fail) in 45 s. The label of a released pin showed only twice, as it is stale only for a moment.
A reviewer planted four more, on a debug build and two cores. An unread tail after a gist and a missed key of text were caught in 40 s. A released pin took 150 s. A table's stale label
passed both, and showed once in 180 s with 70% transactions. So a small run says little about labels, and nothing fails a run whose newcomers got no answers: look at its counts.

**What went wrong.**

- One proxy process for all links ran out of its 20,000 descriptors in seconds, under about 75 lake handles. Now each
  link has a process.
- "Whatever stops the noting also stops the expiry" was not quite true. A cleaner frozen just after its notes thawed a
  minute later, and expired 42 versions that the other cleaners had not yet noted. The run was rightly left undecided.
  Now each busy table has an auditor as well, in a process that no fault hits, and a frozen cleaner sleeps on until its table's
  notes are fresh. Before that last rule, frozen cleaners had to be kept off the hottest tables.
- PyIceberg takes so long over a rewrite that on contested tables 2 of 46 were saved. It now has two calm tables too.
- `time.sleep` fails with `EINVAL` under libfaketime 0.9.10, so clients sleep in `select`.
- `kill -9` on every node, eight times, did not expose a store built without its sync: the page cache outlives the
  process. Only a loss of power can.
- An old disk alone proves little, as the two good replicas cover for it. `old_disk_without_witness` first cuts off one
  replica, then rolls back the second and freezes the third. That broke 255 keys on the build that does not catch up.

## After carried files, receipts, relayed reads and redone statements

Someone who wrote none of those ran both this check and a second, separately written one, on fresh seeds. The 32 cores were shared, at load averages of 60 to 330.
No run lost, doubled or tore a commit, or gave a stale read. The second check's runs, in order:

| Seed | Relays | Faults | Commits | Verdict |
|--:|--:|--:|--:|---|
| 428886 | 2 | 84 | 3,076 | Undecided. It was starved of CPU, and versions expired unseen |
| 651355 | 0 | 78 | 3,962 | **Failed,** as starved. A merge of two keys took 177 s, since redoing had no deadline; it has one now. A vacuum took about 150 s, which was not traced |
| 841219 | 2 | 3 | 2,994 | Undecided, as too short for anything to expire |
| 5 | 2 | 3 | 3,493 | Passed, beside a build from before these changes. A lone update's median was 1.0 to 3.1 s by route, against 0.7 to 1.5 s, and its longest 13 s against 3.7 s |
| 716182 | 2 | 88 | 10,408 | **Failed:** [a value in the wrong column](bugs/kept-values-hid-a-reused-name.md), since fixed |
| 10663 | 0 | 81 | 8,551 | **Failed** in the same way |
| 40682 | 0 | 79 | 11,508 | Passed, with that fix |
| 772568 | 2 | 86 | 11,852 | Undecided. As in 716182, an overloaded relay turned away a reader of changes until its versions had expired. Such a reader now goes to the bucket |
| 533471 | 2 | 3 | 2,869 | Passed, with both fixes. All its faults were overloads of relays |
| 754866 | 2 | 82 | 10,187 | Failed, only because two processes died of SIGHUP as the shell that had started the run ended |
| 536158 | 2 | 81 | 15,057 | Passed, with both fixes |

The two fixes are the checker's own, and nobody else has reviewed them. The second was not timed under a crowd of readers.

Of this check, `races` passed twice, and `losses`, `edges` and `trim` once. `losses` fails, as it should, if it does not wait out the window.
Small appends no longer upload, so their zombies never froze between an upload and its commit; `--uploads` brings that back.

## After subscriptions, merged schemas and framed connections

Someone who wrote none of those added `--publishers`. A subscriber's process is killed with its notes on disk, so its successor goes on from them, and the judge sees every batch.
A publisher settles each of its own doubts, so it knows what is at each version without an auditor, and its table can keep versions for 4 s.
The cores were shared, at load averages of 50 to 400. Every run, in order:

| Check | Seed | Faults | Verdict |
|---|--:|--:|---|
| The second, 2 relays | 956445 | 73 | Undecided, with 3,763 commits. It shared its processors with a build, and 9 versions expired unseen |
| `subscribers`, short | 40639 | 7 | Passed, on a debug build that had the bug below |
| `store --large 0.2` | 387988 | 19 | Passed |
| `subscribers` | 424234 | 28 | **Failed** on all 12 tables that gained columns: [a racing upsert erased a new column's value](bugs/new-column-taken-for-kept.md), since fixed. The other scene never ended, as it let version 0 expire before its subscribers began |
| `subscribers` | 789202 | 28 | Passed, with both put right |
| `subscribers`, short | 117896, 926031 | | Failed by mistakes in the check, as statements joined the writers that add columns: an `INSERT *`, its reading of history, and notes that were deleted as the rig read them |
| `subscribers`, short | 871139 | | Passed |
| `store --large 0.5`, kills only | 718565 | 21 | Passed, **on a store that could acknowledge a large put before its sync.** A kill loses no unsynced page, and no node found damage |
| The second, 2 relays | 486292 | 87 | Passed, with 11,647 commits |
| Short `subscribers`, `races`, `meddling` and `store --large` | | | Passed |
| `subscribers` | 628785 | 28 | Passed. It ran on the final code, beside the next five |
| `subscribers`, no relay | 557699 | 29 | Passed |
| `store` | 605057 | 19 | Passed |
| `store --large 0.2` | 348707 | 19 | Passed |
| The second, 2 relays | 738072 | 79 | Undecided, and starved of CPU. Its 2,954 commits broke no promise, but of 54 doctored records one was missed and five could not be made |
| The second, no relay | 237151 | 71 | Undecided, as starved, with 2,267 commits. Versions expired unseen |
| The second, 2 relays | 489468 | 89 | Passed, with 13,727 commits, beside only the next |
| The second, no relay | 881527 | 81 | Passed, with 12,307 commits |
| `races` | 96706 | | Passed |
| `subscribers`, short | | | Passed |

The fix is the checker's own, and has been reviewed. The short run missed that bug, so a test in simulated time holds the fix.
A meddler is an HTTP proxy, so `meddling` and `edges` reach relays by posts. The other runs have only TCP proxies, and use frames.
