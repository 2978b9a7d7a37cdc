# Thin clients

**Problem.** The p99 of a commit is a cold-start figure: first commits are 4% of `storm`, and a third or more of `corvid`. A new writer read its table's log, wrote a probe and read it back,
wrote a pass, and only then committed: eight rounds on a hot table and fourteen on a quiet one. Every reader found the head for itself too. So load on the store followed the number of clients, and 5,000 new writers collapsed the lake.
[spec/commits.md](../spec/commits.md#reading-through-a-relay) has what was built.

## Each change's gain

`testing/scenarios/examples/first_call.rs` starts 400 new processes in simulated time, on the `s3` profile. Cells are the p50 and p75 in ms of opening a table by name and committing, or of reading and planning it. One run each.
The hot table also takes transactions, which add about 15 ms.

| | Commit to the hot table | To a table that is cold in the relay | To a quiet one that it has written | Read the hot table | The process's requests, to commit and to read |
|---|---|---|---|---|---|
| No relay, before receipts | 478, 534 | 238, 270 | | 257, 285 | 31 to 41; 33 to 46 |
| The relay looks, and the reply's date confirms the clock | 219, 247 | 197, 219 | 175, 194 | 181, 204 | 7; 3 |
| A holder looks in one round (with receipts, and a lighter load on the hot table) | 156, 177 | 190, 213 | 143, 163 | 81, 98 | 7; 3 |
| The pass is written while the table opens | 140, 160 | 157, 174 | 117, 137 | | 7; 3 |
| And checked then too | 140, 165 | 143, 163 | 112, 128 | | 7; 3 |

The seven are two copies each of the roster's get, the pass's put and the relay's get of the pass, and the label, which is read beside the roster in case there is no relay.
With the relay's own, a new handle's append to a table that is cold there is at most 16 requests unhedged, and 24 to 28 with the copies that hedging sends.

## What to ask

A relay stands in for one step, finding a head, and sends it as a summary. Names, pins, snapshots and expiry are judged by the code that judges a head from the bucket, so they have one argument for safety.

- **A name is only a guess,** from any relay's copy of the lake log, and the table's own relay confirms it. One call that did both would have to be forwarded or redirected three times in four, and the guess costs no request.
- **Verdicts travel beside the head.** A client that remembered the head with them applied took a later replay of the log to reach further than it does. A mutant now shows that.
- **Looks overlap.** If each waited for the last, a caller would wait for one and a half.
- **Old versions' segments are not fetched through the relay.** Readers ask for scattered times, so a cache would seldom hit, and the store would get the same requests. Such a read still makes a few dozen. [That changed later.](relayed-reads.md)

## A look in one round

A 404 is a head only once a later read of the floor shows that the position was not trimmed. Reading both at once is wrong if the gets are delayed by a whole retention, and we trust no clock.
But [a hold](holds.md) keeps a rival's segment in place until the holder has written after it. So the relay that writes a table believes a 404 after its own last claim, once that claim is confirmed.
I first planned to fetch the claim that is under way. It can have landed, been read by another process and been trimmed, all before its committer hears of it. Waiting for the committer has no such case, and downloads nothing.

## Whom to believe

A copy of a lake has every byte that the original had, so its readers find the original's relays.

| Option | Verdict |
|---|---|
| Compare addresses | One store can have several, and two stores the same |
| Compare the roster's date too | A clone of a store's disks keeps it |
| **The relay writes an *echo* after the call, which the reader must find** | Sound, but it is a put and a get on every process's first call |
| The echo, unless the addresses agree and the roster is under 30 s old | Chosen at first, and [given up](bugs/a-fresh-copy-passed-for-its-original.md). Wrong if a copy is put in service at the same address within 30 s, and reaches the original's relay |

The roster's age is that of a nonce, which relays replace every 10 s. That nonce also shows that a caller can still read the lake. The relay's public key would have done so for as long as the relay ran.

## The pass

The pass is a put and a get, about 45 ms, and `table(name)` does not say whether a write will follow.

| Option | Verdict |
|---|---|
| Derive the key from the credentials, so that a fleet shares one pass | No put at all. But a policy may refuse the same credentials from another network, a reader could test guesses of a weak secret, and a copy at the same address could commit to the original |
| The relay makes a put that the writer has signed | Saves only the get, for S3 alone, and has the relay call addresses that others choose |
| Every process writes a pass as it opens a table | A cold read would cost five times as much, and read-only credentials would log a refusal each time |
| **Only while most of the relay's newcomers go on to write, or a crowd has just come** | At most one wasted pass for each that is used, and 64 for a crowd |

## The clock

The plan was for the relay to tell the time. But the roster's reply already bears the store's date, with or without a relay, and no process's time then sets another's clock.
A date counts only if it needs no correction of the wall clock, because a front end may cache it for a second. Otherwise the process probes as before, on one of 4,096 keys where it had 16.

## What only real processes showed

In `storm` the first commits of the first 200 ms took 221 ms at the median, and later ones 120, as in the simulation. The relay was opening a long log, and had yet to see any newcomer write.
So a relay now opens its 32 most recently checkpointed logs when it starts, for one get of each of its tables' hints. That helps a relay that has just started, as the benchmark's have, and no other.
Its gain by itself is unmeasured, as is that of the next change: every later run shared its machine with builds.

Linux stalls a process each time that it doubles its table of descriptors, which 5,000 connections make it do seven times. The store already opened a high one at its start, and relays now do too.

A new writer makes about eight calls before its first commit is answered, and they took 2 ms of the relay's socket threads on a busy machine. At 3,000 new writers a second that is more than those threads have.
The forecast, the ping that has the pass checked and the first announcement could be one call.
