# Readers in a crowd

**Problem.** After [a 30 s outage](soak.md#a-stall-that-readers-did-not-get-over), processes with 375 analysts to a thread never caught up, and `tenfold-lake` tipped over in two runs of three.
One such process showed it alone. It is offered 12.5 reads a second, which take an eighth of its thread. After a freeze of 25 s it made 6,500 requests a second and finished one or two reads:
**640 requests a read** over the run, where 38 are usual.

The outage lines the readers up, and they all start at the thaw. Each round of requests then takes seconds, in which the hot table gains more positions than a round reads.
A read ended only at an empty position, so none ended, and their requests kept the rounds slow. There were two faults: a read had no bound on its work, and a process had none on its reads.

## A read that ends

A reader needs what was written before it began, and not the head as it is when it finishes. So any position that it has seen empty is far enough, whether or not it is still empty on arrival.
After 32 positions with no end, it now probes 8, 16, 32 and more positions ahead, and takes the first empty one as its goal. Those probes were there already, to get past a wrong hint. Only their 404 was thrown away.

| Option | Verdict |
|---|---|
| Stop at a segment whose time is after the read began | No requests, but it rests a promise on two clocks |
| Read the gist again | Bounds the bytes, but no number of gists proves that the last is new enough |
| Stop just before the goal | A segment that the store had lost could then pass for the end of the log |
| Stop at or after the goal | The goal may have been empty because it was trimmed, and then been filled by a late copy. A floor read for a later position would not show that |
| **Stop at the goal exactly** | Chosen. It was empty and is now filled, and the usual floor read shows that it was never trimmed. So it was written after the read began |

This also serves a lone reader on a slow link, and a committer that is short of CPU.

It was not quite the end of it. The black-box check put readers behind a round trip of 2 s, on a table with a retention of 15 s. A floor then covered every goal before it was confirmed,
and each time the read began again. After 30 s of that, a reader now gets `Expired`, as any scan that outlasts the retention does.
The test for that still ran for ever, because the search for the highest floor chased its end as well. It now stops in the same way.

## A lobby

I expected that to be most of the cure. It was not: each read ends, but a slow one costs several times as much, which keeps a busy thread behind for good.
So a reader now waits for one of 32 places for each thread before it reads a label or a head. All the handles on one lake in a process share those places. A committer never waits for one. At first it could, behind a reader of the same handle who held the log's lock while it waited; a review found that.

One thread is offered 100 reads a second, about 70% of what it can make, and the store freezes from second 3 to second 10. One run each, on twelve cores of a machine that had other work.

| | Reads a second, in seconds 10 to 20; 20 to 30 | Median wait in the latter, s | Requests a read | Memory, MB |
|---|---|---|---|---|
| The goal, and no lobby | 6; 2 | 16.7 | 388 | 2,100 |
| 128 places | 88; 112 | 8.0 | 48 | 331 |
| 32 places | 117; 156 | 1.9 | 45 | 174 |
| **32 places, and no second copies while they are all taken** (`6049a75`) | 147; 123 | 0.23 | 35 | 174 |

The last line matters most past the limit, as a read then gets cheaper, where it used to get dearer. Offered 300 a second, the thread finished a steady 127 to 147.
The first trial, with its freeze of 25 s, now takes 39 requests a read, and its waits are back to usual within 10 s of the thaw.

| Not built | Why |
|---|---|
| A bound on the process's requests | Every round of every read would wait for the whole queue, so the log would still outrun them all |
| [The relay's turnstile](overload.md#past-a-relays-limit), which needs no count | During an outage the thread is idle, so it would let everyone in, each with sockets of its own |
| One lobby for all lakes | A lake that was out of reach would hold every place |
| A place for the whole of a read | Many callers of one handle share a single look at the head, and would each take a place for it |
| Share one look among a process's handles | They may have different credentials |

**On a quiet machine** of 32 cores, `crowd` ran three times on `f92f0f4` and on `7d0742c`, in turn. Before, the reads' backlog outlasted the 35 s that were left, and 3,034, 2,438 and 171 reads never finished.
After, it drained in 6.69, 5.75 and 6.17 s, and all finished. The analysts' memory went from 10,945, 9,457 and 8,361 MB to 1,896, 1,818 and 2,159, and the commits' backlog from 7.16, 5.03 and 5.73 s to 4.31, 4.12 and 4.27.
In plain `corvid` the appends' p99 was higher each time: 130, 130 and 128 ms before, and 136, 170 and 135 after. Which change did that, if any, is not known.

## A third fault, found by reading

A read tries a short cut first, such as a label, and on any error went the long way, through the lake's whole list of names. So a read that timed out came straight back as a dearer one.
A short cut that fails for overload or an outage now fails the read. One that has waited 30 s for a place is refused with `Unavailable`.

**What it costs.** While the lobby is full, a process's own commits lose the second copies of their reads too, and a writer that opens a table with no relay waits in line for its label.
A table's `version` and `history` share their code with writers, and so take no turn.
A read is still about 40 requests and 7 ms of CPU, and no part of that is large.

**What it does not mend.** On [separate machines](runs/machines.md#tenfold-lake) I expected `tenfold-lake` to hold now. With 16 threads of analysts it nearly did: the appends' p99 went from 5,730 ms to 335.
With 40 threads it was as bad as ever, because they could then ask more than a store of five nodes could serve. A lobby bounds a process, and nothing bounds all processes together. With ten nodes and 25 threads, the p99 was 208 and 260.
