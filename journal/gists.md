# One look at a busy table

**Problem.** `tenfold-lake` has 30,000 analysts who each read twice a minute, so every read is cold. At 1,000 reads a second they filled the machines.
The load for this page is a third of that lake's commits, from 1,000 writers, with 50 reads a second, on a busy machine. There a read cost **112 requests and 25 ms of CPU**.
The requests are a root and the 8 to 40 segments after it, a few more past the head, and a copy of each third one. A snapshot or a pin does the same again for the lake log.
Both roots are mostly of no use to a reader: an entry for each writer, or the name of each table.

| Option | Verdict |
|---|---|
| Ask a relay for the head | Not built. It is the fewest requests, but puts a thousand readers on the threads that commit, and readers who cannot reach a relay gain nothing. |
| Checkpoint four times as often | Not built. A checkpoint takes five requests in a row, so the head stays 7 positions past it however often it is made. Every root is kept for a month. |
| Split the writers and the names out of the root | Not built. It saves bytes and no requests, and a committer would need two objects. |
| Find the head by halving | Not built. A reader needs every segment's commits, and not only the last position. |
| A snapshot from its tables alone, cut back to the transactions that they share | Not built. It has each transaction in both or in neither, but may show one without an earlier one that reached it through a third table. |
| **A gist: one overwritten object with the reader's part of the state, and the commits since the checkpoint** | Chosen (`5cfa974`). |

A gist is written at every fourth position of a log that gains four a second, so a quiet table pays nothing, and it takes no room in history. It needs no new rule: it is made
from a confirmed head, and a reader goes on from it as from a root. Its commits are stored by column, like a manifest's files, because a commit in a segment is
mostly the names of its fields.

The danger is an abridged state reaching a committer, which would then take a request twice. So such a head is never published: it serves the one read, and only
its state is kept, to find old versions by. A process that is back within a second opens the log whole, and follows it as before.

Three smaller steps came with it.

- **Snapshots take names from labels.** The table's own log confirms the name, and now also says at which lake position it got it. Without that, a table renamed just after the cut would appear under
  its new name with its older rows.
- **A pin vouches for its own name.** A name is freed only after its pins are, or once it has expired. So a label whose pin is still in force, and an hour from expiry, needs no lake log. My first version
  kept the pins in the lake's gist, and a pinned read cost two looks where it now costs one. It also reads the pin's snapshot, and no longer replays the history.
- **An old version** is looked for where it should lie between its two checkpoints, and no longer in the next 40 segments.

| | Requests a read | CPU, ms | Analysts' memory, MB |
|---|---|---|---|
| Before (`9498df1`) | 112 | 25 | 230 |
| The gist and the labels | 48 | 13 | 215 |
| And the pins, the old versions, and one Zstandard context for each thread (`cfe207e`) | 44 | 11 | 126 |

I expected decoding to be what was left. It is not: with the gist, about 60% of the profile is HTTP, at some 160 µs a request, and no part of that is large (signing is a sixth of it).
So I left the client alone. Of the 44 requests, a quarter are copies that buy the latency.

On [separate machines](runs/machines.md#tenfold-lake), at the lake's full load, a read was 47 requests and 16 ms. That is enough for 1,000 a second to run, and too little to make it safe.
