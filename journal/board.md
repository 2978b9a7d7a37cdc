# The board: followers that read no log

**Problem.** In [the first inbox](inbox.md) a writer found its answer by following the log. So each of *n* writers decoded all *n* writers'
commits. At Corvid's load that was 11 cores and 25 gets a commit. At ten times the load it cannot work at all: when both relays were frozen for 3 s,
5,000 writers fell back to it, and took 14 s after the thaw to recover. Following also put a floor under the sweeper's rounds, as every segment cost every follower a get.

**Options.** The sweeper is trusted as much as a relay is, so it can simply say what the answers are. Where?

| Where | Why not |
|---|---|
| An object for each post | A second put for every commit, $5 a million, and a new writer still needs the cursors from somewhere |
| An object for each round, numbered | A follower must first find the current number, which is what made following the log dear |
| A ring of 16 keys | Suits Google Cloud Storage's one overwrite a second, but needs the same guessing |
| **One key, overwritten** | Chosen. A late copy can hide a newer one, but only until the next, 25 ms later |

Only the last was built. An old board is harmless, since an answer from a confirmed state never changes.

All figures are from `examples/waits.rs`: the shipped code in simulated time on `s3`, 400 writers at 300 a second, one run each. Waits are p50 / p99 in ms.

| Design | Wait | First commit | Puts, gets a commit | $ a million | 20 tables, 5% transactions: appends; $ |
|---|---|---|---|---|---|
| Following the log (`f819676`) | 367 / 590 | 539 / 1043 | 1.33, 24.6 | 16.5 | 579 / 1223; 44.5 |
| A board, and quicker rounds (`e19c66c`) | 375 / 988 | 463 / 1375 | 2.45, 12.8 | 17.3 | 525 / 1485; 30.3 |
| Gets find a free slot first (`d2c9407`) | 373 / 597 | 488 / 1023 | 1.32, 21.3 | 15.1 | 513 / 1229; 27.7 |
| Each post is taken as its probe returns (`d990d83`) | 267 / 428 | 363 / 844 | 1.63, 16.6 | 14.8 | 409 / 1295; 28.1 |

**Wrong guesses.**
- I expected 265 ms from the board alone, and it made things worse. A board's cursors are older than the log's, and quicker rounds made the inbox
  narrower, so nearly half of all puts lost their slot. A get finds that out in half the time, at a twelfth of the price.
- Even then nothing was gained. A round ended with its slowest probe, and of 128 one is always slow. The board only made quick rounds affordable.
- A post that had lost twice went to a lane beyond the sweeper's, expecting it to widen. In steady traffic it did not, and on real machines about one commit
  in 150 waited 900 ms. Now such a post looks at the board again.
- A hedged post took its own copy for a rival's, and was sent twice.

**The start of a storm.** With all 400 writers new, the p99 of their first commits over eight seeds was 636 to 1,029 ms. Starting at 32, 64 or 128 lanes
gave 627 to 790, 647 to 741 and 681 to 1,081, but raised the cost of a table with 8 writers from $25 to about $30. So only a process that has
never won a position starts at 64: 631 to 802, and $25.

**What it costs.** When all 400 fire together every time, the inbox stays wide between bursts: 306 / 739 and $22.3, against 382 / 620 and $18.5.
A sweeper's failure is noticed from the board and not from the log. The simulation found a writer stuck for ever on a trimmed log with a board
ahead of it (`8da46d8`).

**Left.** The tails of outages, first commits and transactions: see [inbox-tails.md](inbox-tails.md).

## A ring of keys

**Problem.** Google's store and R2 let a key be overwritten once a second, and a versioned bucket on S3 is throttled for a key with millions of versions. The board took thirty overwrites a second.

| Option | |
|---|---|
| A ring, by the board's number | Not built. A follower must guess how many boards have been written since it last looked |
| A key for each group of lanes | Not built. At 300 commits a second that is 300 keys, and a put for each commit |
| **A ring of 32, by the leader's clock, in ticks of 40 ms** | A follower knows the key, and learns from its hits and misses when boards land. That also corrects a clock that is off by a second or two |

| Simulated, p50 / p99 and $ a million | One key | The ring |
|---|---|---|
| 400 writers, 300 a second | 265 / 444; $18.30 | 293 / 451; $18.65 |
| 30 writers, 30 a second | 273 / 458; $28 | 282 / 492; $30 |
| 8 writers, 4 a second, on three seeds | 131 to 156 / 452 to 510; $35 to $43 | 141 to 169 / 484 to 674; $42 to $49 |

A leader must write in every tick, news or none, so one with few posts writes in every other.

- A read that an outage held up found the board of a later turn, and its follower took that for a clock that was seconds ahead.
- A follower first made up for its misses only once it had seen a newer board, which it could not while it read too soon.
