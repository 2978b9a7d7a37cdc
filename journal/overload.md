# Ten times the load, without collapse

**Problem.** `tenfold` collapsed and stayed down. On 18 machines (ten for the store, eight for the load) it saved 536 of 3,000 commits a second,
with nothing at all for the first 14 s. The writers made 25 gets of the log and 3 posts for each commit saved, so they had left their relays,
which were idle. Every step below was found by running it, reading the records, and running it again.

| Step | `tenfold`, one table: p50 / p99 in ms |
|---|---|
| At first (`bad260a`) | endless |
| 1 and 2 (`f819676`), with 56 processes for the writers in place of 32 | 266 / 1,135, and then about 60 / 130 in a second run: two stable states |
| 3 and 4 (`ace237c`), with one relay frozen for 3 s and then both | 69 / 3,855, and back to 60 / 130 two seconds after the last thaw |

1. **Leave a relay only for doing worse than the bucket.** A fixed timeout cannot tell a dead relay from a slow store, a slow network or a slow writer,
   and in the last three cases leaving is the worst move. A silent relay is now left only once the bucket has answered, and the relay has had as long again. A request
   that does go to the bucket comes back when a relay answers. A relay that is full says so, and its writers wait.
2. **Ask the relay for a table's name.** Each new writer read the lake's log first, and 5,000 of them are well past what a prefix allows. A lookup cannot need a pass,
   since readers open tables too, so it shows a key from the roster instead.
3. **A relay that was outpaced posted for ever.** This was the second stable state. After losing three races to another relay it posted its requests to the inbox, and as new
   ones kept coming it never got round to claiming again. I first blamed descriptors; a trace of its moves showed it in a minute. Posting is now
   [beside the committer's moves](board.md), not one of them. The gap when a thawed relay takes its table back fell from 2.7 s to under 0.7.
4. **One connection to each relay.** With HTTP/1.1 every ping and every forwarded call needed a socket, so slowness made more of them: 18,000 in one relay.

**Over 20,000 tables** there was more, in `tenfold-lake`.

5. **Labels** (`92ddc31`). Every new reader fetched the lake's checkpoint, with all 20,000 names, to guess one id. Now that is one small object. Splitting the names
   out of the checkpoint would serve snapshots and pins too, which still read it, but would change what a lake's state is.
6. **Patience that follows the load** (`ace237c`). Once waits passed 800 ms, transactions were aborted for being slow, and began again: about 1,900 aborts in 15 s, and 754 commits
   saved a second. A part now gets four times the usual wait for a verdict. This, step 4, and a machine of their own for the relays were tried together: all 3,000 saved, p99 336.
7. **Parts go last in a segment** (`e2aa800`), so that the appends beside them need not wait for their verdicts. In simulated time the hot table's p99 fell from 146 and 150 to 138 and 137 at
   Corvid's load, and from 193 to 168 at ten times that.
8. **Stop reading when nobody waits** (`819a4e2`). A timeout of 300 ms on the lookup, meant for readers with no way to a relay, sent starved writers to read a log that grew faster than they could
   decode it, for up to 30 s. That is the mistake of step 1, made again within the hour. The bucket is now tried beside the relay, and whichever loses is dropped.
9. **A bound on requests under way** (`6a20774`). One relay given 2,000 busy tables fell silent, its writers left, and 117 of 4,000 commits a second were saved. With the bound it saved 3,412.
   My first bound was held by the caller's future, so streams that had read ahead and were no longer polled took every place, and a whole handle hung until its requests timed out.
   The black-box check found that within half an hour. Each copy now holds its place on a task of its own, and gives it up if it is stuck (`d8a5df9`).

**Not built.** Writing the next segment while the last is in flight would save about 15% of the wait by my estimate, but a lost race would leave an orphan at a later position,
which the format would have to allow. Placing the hot table's part last would shorten its waits and lengthen every transaction by a put.

## Past a relay's limit

Step 9 had been tried at about the relay's limit. Given eight times what its one thread could do (`ceiling`, on a busy machine), a relay saved 56 commits a second, and its writers made 279 gets of the log for each.

10. **A turnstile** (`7bb6408`). The relay started every call at once, so a ping waited behind all that work, and writers took it for dead. A bound on the calls under way cannot help, since ten thousand to one table are
    less work than a few hundred to a table each. So it lets in a few for each round of its scheduler, which needs no clock and no estimate. A writer's calls now share one ping too. I expected that to be enough. It saved 112 a second.
11. **Peace** (`2cb2b9d`). Its profile was then 43% HTTP/2: 2,000 waiting writers, each pinging four times a second. The answer to a ping now carries the length of the queue, and a writer leaves the relay alone for twice that.
    Guessing it from slow replies would need no new field, but a store's outage looks the same, and would delay finding a frozen relay. At a rate of 1,000, 346 a second were then saved on two-thirds of a core, with 3 gets of the log for each.
    [machines.md](runs/machines.md#the-most-that-relays-take) has the figures from separate machines. [Booked pings](relay-overload.md) have since replaced this.
12. **A backlog of transactions** (`14534fc`). `tenfold-lake` still stopped for good at 600 reads a second, with no machine full. I had put the run before it down to the store. One relay thread at 99% gave it away, and 150 transactions a second with the store
    frozen for 3 s showed it on one machine: 39% of appends were never saved. Each waiting proposal lists all those ahead of it, and after every record the committer searched for a cycle from each. Now it searches once a segment, and only
    from those that an older one waits for. A relay drives 128 at once, and its tables share one read of the lake log. The three were tried together, and every commit was saved.

**Lost.** Far past the limit, lookups take time from commits, so I cut their share of the turnstile from 6 a round to 4 (one constant, not kept). Two relays offered 2,000 saved 1,060 a second where they had saved 1,117. Four saved 1,777
of 4,000 where they had saved 2,458, and 1,198 of 7,000 where they had saved 919.

Readers that were short of CPU had [a collapse of their own](crowds.md).
