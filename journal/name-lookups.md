# One way to look a name up

**Problem.** A copy of a lake has the original's list of relays, and with it the key that let readers ask them for names. So after a swap of names in the copy, it read the wrong table.
There were two ways to spare a new process the lake log: labels, and those lookups. One had to go.

`testing/scenarios/examples/first_call.rs` starts 100 new processes, in simulated time on the `s3` profile. Each opens a hot table by name, and then commits to it or reads it.
Each way was switched off in turn at `b37665f`, by switches that were not kept. Cells are the median wait in ms, the requests, and the KB read. One run each.

| With a relay | First commit, 2,000 tables | 20,000 | Cold read, 2,000 | 20,000 |
|---|---|---|---|---|
| Both | 261, 8, 0 | 254, 8, 0 | 204, 31, 10 | 201, 30, 10 |
| Lookups only | 250, 6, 0 | 255, 6, 0 | 199, 30, 10 | 197, 29, 11 |
| Labels only | 320, 61, 51 | 314, 62, 50 | 235, 77, 57 | 254, 78, 57 |
| Labels, confirmed by the relay with a pass | 335, 8, 0 | 333, 8, 0 | 301, 33, 11 | 299, 34, 11 |
| Labels, confirmed from the gist | 297, 25, 10 | 293, 25, 10 | 258, 82, 69 | 256, 84, 67 |
| Neither | 446, 54, 69 | 451, 55, 421 | 231, 70, 72 | 239, 73, 394 |
| **As built** | 285, 25, 8 | 292, 25, 8 | 242, 48, 20 | 233, 47, 18 |

| With the bucket alone | First commit, 2,000 tables | 20,000 | Cold read, 2,000 | 20,000 |
|---|---|---|---|---|
| Labels | 519, 67, 39 | 518, 67, 39 | 241, 72, 38 | 244, 74, 41 |
| No labels | 655, 107, 95 | 624, 106, 427 | 226, 72, 60 | 229, 69, 388 |
| **As built** | 522, 31, 15 | 502, 32, 15 | 219, 45, 19 | 223, 44, 19 |

**Labels stay.** I had expected the two to be near each other, but where there is a relay its lookups were better: by 24 ms and 17 requests for a first commit, and 38 ms and 17 for a read.
Without labels, though, the bucket alone pays for every table in the lake, 400 KB for each new process at 20,000. And a caller who cannot write has no sure way to tell a copy's relay
from its own, so lookups needed a new mechanism to be right. Confirming with a pass costs the fewest requests, but readers would have to write.

**As built**, the name is confirmed from the gist. That alone made reads dearer, because a second look within a second counted as a process that keeps coming back, and fetched the whole head.
A process's first look now does not count. With the lookups went `/v1/read`, the roster's key and its renewal, a second queue in the relay, and the writer's queue of lookups. `44fea1c` has them all.

**What it risks.** Those 17 gets fall on the hot table's prefix. Lookups were one of the steps that [ended a collapse](overload.md) under 5,000 new writers, when each read the lake's whole log.
I ran that load again only afterwards, and the collapse is back. It is `waits relays=4 writers=5000 rate=3000 cold=1 seconds=14 capacity=…`, in which all 5,000 open the table
within two seconds. Cells are the first commit's p50 in ms, and then the p50 of commits after the fourth second. One run each.

| The name is confirmed | No limit on the store | 20,000 requests a second | 10,000 |
|---|---|---|---|
| By lookups (`b37665f`) | 291 | 332, 55 | about 10,000 |
| From the bucket: **`via="auto"`** | 309, 53 | **27,700, 19,900** | commits time out |
| From the bucket, raced after 300 ms by the relay (`fb2c504`) | 309, 53 | commits time out | |
| From the bucket, left after 300 ms for the relay (`ff7b343`) | 309, 53 | 3,846, 60 | |
| Left after 250 ms, once the roster shows a relay (`cd0a232`) | 307, 54 | 12,437, 4,665 | commits time out |
| By the relay, with a pass: **`via="relay"`** | 303, 53 | 379, 55 | 7,010, 116 |

No timer was kept. The best of them is still ten times worse than asking at once, and on any slow store it would make readers start again and try to write a pass.
So a fleet of thousands should say `via="relay"`, which now asks from the first call. For `auto` the cure is a way for those who cannot write to ask a relay, which readers want too.

**Commits** from a copy were always refused, since their passes are in the copy. But the relay still answered pings, so each writer went back to it every second, with a new pass.
A relay that refuses a new pass is now left alone for five minutes.
