# One wrong clock, and a cleaner that read its orders long ago

**Problem.** Outside checks found two ways in which things went before their time.

- One node of the store ran two hours ahead for 25 s. A process believed a single reading of the store's clock over its own, so a cleaner expired
  versions and pins early and wrote a fence two hours ahead, which then refused every request. One wrong reply to a writer dated the lake log a year
  ahead, and since a verdict's time never falls, every later transaction with it.
- A cleaner read a table's retention, froze, and woke after the retention had been raised. It then read the time afresh and applied the old retention to new commits.

The simulation had wrong clocks, but only on clients, and its alters never changed retention or grace.

## The time

A process has two witnesses, its wall clock and the store. Two that disagree cannot say which is wrong, so the question was what to do without knowing.
Deleting is easy: wait for both. So is starting a lifetime: take the later. Dating a commit has no safe side. Ahead, it drags every later commit along.
Behind, it cuts short the retention of the version before it.

**Options for dating.** Only the last was built.

1. *Always the earlier witness.* Nobody could ever drag a log ahead. But a client that is ten minutes slow would date its commits ten minutes early, which the simulation
   and the black-box check both forbid, and which is the commonest fault of all. Retention would need a second time in every commit.
2. *The log's time as the third witness.* It only bounds the time from below. It can refute a slow clock on a busy table, but says nothing on a quiet one, and nothing against a fast one.
3. *Wait and read again,* since a store's fault passes and a client's stays. Every short-lived process on a machine that is five seconds off would wait half a minute.
4. *Refuse whenever they disagree.* Safe, but machines that are a minute off could no longer write.
5. *Make the store several witnesses.* The 16 probe keys lie on different nodes. If any reading agrees with the wall clock, two independent clocks agree. If none does,
   either the client or the whole store is wrong. Believe the store up to 15 minutes, which S3 enforces anyway, and refuse beyond.

**Chosen:** 5. A process whose clock is right makes the same two requests an hour as before. One whose clock is wrong makes 34 for each reading.

**What it does not survive.** A store of one node that is wrong by under 15 minutes looks exactly like a wrong client, and commits are then misdated by that much.
Option 1 trades this for misdating the commits of every slow client. A client whose clock is over 15 minutes off used to be corrected, and now needs a relay.

**Wrong guess.** Reading again every 5 s while unsure seemed to make the old rule for disputes needless. It made it worse: a relay that had just read the clock ignored
a writer's later date for those 5 s, and refused the writer as being ahead. An existing test caught it. The first dispute is now heard at once, and only repeated ones wait.

**What the simulation found.** Once it gave wrong clocks to nodes, replies and machines, and checked segments' dates against the true time, 3 of 5,000 seeds failed, by two
bugs in the new code. A process that had been unsure for an hour read the clock only every few minutes, and so refused commits long after the fault had ended: now a commit that
cannot be dated asks again after 5 s. And an old reading that outlived a slower one was carried forward to the wrong instant, which dated a segment 2.008 s ahead.
Later, a post that a node had dated a year ahead was never taken for abandoned, and so never erased. Cleanup now treats a date in the future as old, for posts and gists alone.

## The fence

**Options.**

1. *The cleaner reads the time before the definition.* One line, and enough for this case, but the rule would rest on the order of two reads in every cleaner ever written.
2. *The log works out the ages itself.* Its state has no time for an old version, so the fence would have to bring one, and the log would be trusting the cleaner anyway.
   Two clocks a second apart would also refuse good fences, unless the log allowed some slack, which is early expiry again.
3. *The fence names the revision of the definition that it obeys,* and the log refuses it under any other. No clock is involved.

**Chosen:** 3. An alter of any kind now costs a cleaner that run of that table. The fence must also wait behind a queued definition, since the lake may have
committed it already; the model finds a trace without either rule. The same rule closed a case that nobody had reported: a cleaner that took a reserved table for
abandoned could fence it just after it was created with a longer grace.
