# Health that is true

With the maintainer dead, a query of a streaming table went from 0.7 s to 18 in two minutes, and nothing turned red. Each `/health` said only whether its own process could reach the bucket, and a dead process says nothing.
[spec/health.md](../spec/health.md) has the rules that replaced this.

## Where the facts come from

These were reasoned about, and only the last was built.

| Option | |
|---|---|
| `status` opens every table | It needs no server's help, but takes about a million requests at 100,000 tables |
| `status` calls each server | Nothing lists the maintainers, and an operator's machine may reach only the bucket. Peers strike a starved relay off the list within 2 s, so it would be missed just when it matters |
| A record in the lake log | That log is on the path of every transaction |
| **A report from each server in the bucket, which names its busiest tables** | A get and a put every 10 s for each server. `status` reads those and opens 64 tables at most, in under 1,280 requests |

Listings may lag, so reports lie in numbered slots that are filled in order and used again. One shared object would be overwritten more than once a second by a dozen servers, and they would lose each other's edits.

A maintainer does not report how far behind it is, since one that hangs would not know. It names tables, and the judge counts their files with the compactor's own rules.

## A maintainer that may not write

It cannot report, so from the bucket it looks like no maintainer, and a small lake with none is well. It now tells the relays, by a call that carries nothing, and they report it.
With no relay, `status` can say only that a maintainer is dead or missing, or else has read-only credentials. To have it exit was considered, but credentials are often mended under a running process.

## When a dead server stops being an alarm

SIGTERM leaves a last report. After SIGKILL the alarm ends when another server starts, or after a day. A first rule took any server that had started after the dead one's last report for its replacement.
But two relays that start a second apart then hide the first one's death in its first 10 s. So a replacement must have the same name, or have started well apart.

## A starved relay

Its pings are answered by threads that do little, and its queue is empty when its writers have left. What does show is how far a sleep of 25 ms overruns on the threads that commit. That costs 40 timers a second, and nothing on a commit's path.
Its `/health` names the cause and stays at 200, because a restart would hand its load to peers on the same crowded machines.

## A bug that this turned up

The report's one extra random number changed the timing of a seeded test. A lone maintainer then made 1 resolve in half a minute of a heavy stream, where other seeds made 14 to 22.
It took each resolve by a restore, or by a compaction by hand, for another maintainer's. It now leaves a heavy backlog only to one that has reserved the chore.
