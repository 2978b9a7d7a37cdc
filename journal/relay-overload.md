# A relay that stays past its limit

**Problem.** [The work on overload](overload.md#past-a-relays-limit) left three doubts, and each turned out to be a fault.

- No overload had lasted over 20 s. Offered 2,100 commits a second for 90 s, a relay of one thread saved 461, 553, 219, 102, 28 and 18 in its first six spans of 10 s.
- Writers left a relay with a queue unpinged for up to 5 s, and then gave it as long to answer. With one frozen for 5 s, none left before it thawed.
- Its bounds on memory had never met a flood.

All is from `ceiling` on one machine, with the relay on a core of its own and other work on most of the rest. The changes are in `d37eea6`, and [machines.md](runs/machines.md#the-most-that-relays-take) has the results.

## Finding out that it has frozen

Each of N waiting writers has to hear something every second, and a ping costs the relay about 75 µs. So the only choice is what to pay.

| Option | |
|---|---|
| Answer pings on another thread | Not built. A relay that is overloaded has no idle core to give it, and it needs a second port, or connections sorted beneath TLS |
| Send each waiter a byte now and then | Not built. Perhaps half the cost of a ping, but still in proportion to the crowd |
| Have another relay tell them | Not built. Free, but no help when there is one, or when all freeze |
| Refuse early, with a time to come back | Not built. Each call is then received twice, and its writer waits as long, unaware |
| **Book each ping** | Every answer names the first free moment in a schedule of 2,500 a second for each thread |

The old rule went by the length of the queue, which says nothing of how many are asking. A schedule needs no count of them: ten writers get no peace at all, and 2,000 get 0.8 s.
Their pings are also evenly spread, so some find out at once. The longer patience went too, as the turnstile keeps pings prompt enough: in seven runs of overload with no fault, of 30 to 90 s, writers left the relay twice in all.

The price is about 18% of a thread while 2,000 wait on it, going by its profile. Beyond 2,000 a thread, the last writer finds out later than 1.5 s.

**Still missed.** Writers now leave in 0.8 s at the median, but the hottest table stood still for 2.0 and 2.2 s. The relay that they go to was overloaded already, and has a thousand logs to open.
When there is no other relay, the whole backlog goes to the bucket at once.

## Keeping its rate

A writer's commits wait for each other, but its lookups of names do not. So the backlog was nearly all lookups. Past 8,192 they were told to come back, and did so every 2 s, out of order; and after 30 s they went to the bucket.

| Step | Saved a second, of 2,100 |
|---|---|
| At first | 180 over 90 s, and falling |
| Booked pings. A writer sends a relay with a queue one lookup at a time, and does not leave it after 30 s. A lookup costs two gets | 579 over 50 s, and level |
| A relay with a queue does not hedge, and writers do not announce their commits to it | 788 over 30 s |

- **The backlog waits in the writers**, where it costs the relay nothing. The relay then holds about two calls for each writer, and the commits among them go first.
- **Two gets.** A refresh allows for a log that has run far ahead: a hint and a floor, twice each, and two positions. A relay wrote the last segment itself, so it reads the next position and then the floor, and
  refreshes only if either has news. Answering from memory would cost none, but a table that was just renamed or altered through the bucket would be described wrongly.
- **Hedging** buys a short tail with CPU, which is the wrong trade when calls queue for CPU. The profile had 45% in requests to the store, and 35% in serving HTTP/2. I had expected the committers' timers to show, and their steps were 4%.
- The turnstile now also holds calls while the process has its 1,024 requests to the store under way. Otherwise a relay that is limited by a slow store, or has many threads, would tell of no queue. Only a unit test has reached that.

**What it costs under the limit.** Nothing that I could tell from the noise. In simulated time a frozen relay gave the same waits on four seeds, to the millisecond, and an outage drained as fast. `storm` gave 48 / 103 ms, and 48 / 124 before.
In `stalls` the gap at a frozen relay was 1.14 and 0.61 s, and 0.68 before. `ceiling` at 500 gave a p99 of 198 and 226 ms, and 135 and 212 before.

## Memory

The example `flood` sends large calls to a table whose puts hang, for 20 s, and commits to another table meanwhile. Those other commits all went through, the slowest in 0.6 s.

| Callers | Each call, as sent | The relay grew by | If they hang up after 1 s and call again | After the fix |
|---|---|---|---|---|
| 3,000 | 1,500 files, 197 kB | 1.2 GB | | |
| 3,000 | 2,500 files, 6 kB | 0.6 GB | **6.9 GB** | 0.7 GB |
| 100; 400 | 100,000 files, 13 MB | 2.7 GB; 2.8 GB | **13.7 GB**, with 40 callers | 2.3 GB |
| 100 | A million files, 44 kB | 1.9 GB | | 1.6 GB |

The bounds held until callers hung up. That gave a call's room to the next, but the committer dropped abandoned requests only between its moves, and so kept them all while a put was stuck. Now it drops them at every step.
