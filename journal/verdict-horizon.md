# The lake forgets verdicts after half a minute

**Problem.** In the starting design the lake's state holds verdicts until cleanup trims the lake log. At 15 transactions a
second that is 1.3 million a day, and every new process reads that state to turn a table's name into its id. Commit and open
times would depend on somebody running cleanup.

**Choice.** The state keeps verdicts for 15 to 30 s, and a `horizon`: the position of the newest one forgotten. A part carries
`since`, a lake position from before its verdict. If `since` is at least the horizon, a verdict that is not remembered does not
exist. If not, none may be written any more, and a reader who needs an old one replays the half minute after `since`. That is rare,
as a committer notes verdicts within half a second.

**Proposals are records.** A transaction that must wait for those ahead of it could wait in a committer's memory. But without a
relay, two that wait for each other sit in different processes, and only a timeout finds the cycle. Logged, any committer of the
lake sees it and aborts the younger at once.

**Not chosen, and not built.**
- *One log for the whole lake* makes transactions free. But every reader of an idle table then pays for the hot ones, and
  relays cannot share the load.
- *Commit when all parts are saved*, with no verdict, saves one put of waiting. But a reader of one table must then read its
  siblings' logs, and theirs, and parts that cross in two tables need a fixed point for their times.
- *Give a part its version when it is noted*, so that appends never wait behind it. The transaction then takes three puts, and the
  appends behind its note must wait for its other notes anyway.

**A wrong guess.** I took "a verdict comes later than `since`" for granted. The model showed that a slow second driver can pick a
`since` after its attempt was aborted, and that once the abort is forgotten, readers stop at that part and miss commits acknowledged
behind it. `State::since_for` and `Verdict::decides` close it.
