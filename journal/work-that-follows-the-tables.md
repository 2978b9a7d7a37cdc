# Work that followed the number of tables

**Problem.** At a tenth of `fleet`, [the store had 45,000 requests a second](where-the-time-goes.md), and 1,900 of them wrote commits. Three kinds followed the 100,000 tables or the 1,000 subscribers, and not the load.

## A relay's start

A relay read the hint of each of its tables, to open the busy ones before their writers came. That was 100,000 gets, in the very seconds in which every caller is cold.

| Option | Verdict |
|---|---|
| Open nothing ahead | It was [built for `storm`](thin-clients.md), where a crowd waits for one long log |
| Ask the peers | Relays do, but a lake whose relays all start at once has nobody to ask |
| Name the busiest logs in the roster | Every new handle reads the roster, and each change of it is nine puts |
| Have any committer list a log as it writes its hint | A writer with rights to one table may not write under `lake/` |
| **An object of its own, which relays keep** | Chosen. A start costs one get, and the hints of at most 256 tables. A busy relay adds a get a minute, and a put if it has news |

A lake of up to 256 tables has no list, and is probed as before. The benchmark writes its history with no relay, so it now leaves the list that relays would have.

## A maintainer's start

A first look at a table is 7 requests, which a test already held to 10. The trouble was their pace. Each maintainer opened 50 tables a second, so eight should have opened 400. They opened about 1,000, for 7,300 requests a second.
A maintainer asked the relays once, two seconds after its start, and took a second's silence to mean that there were none. It then opened 500 tables a second for good. So it added load just when the relays were slow.

Openings now take turns, which are handed out every two seconds. Beside relays, all the maintainers together open tables no faster than they later look at idle ones, which is 40 a second. Only 30 s of silence brings the quick pace.
The price is that a table with old small files and no new commits waits for its first visit as long as for any other look: up to 42 minutes in a lake of 100,000, where eight maintainers took four.
Maintainers' gets of hints, one for each opening, went from 755 a second to about 170.

## An idle lake

In simulated time, 100,000 idle tables cost 65 to 83 requests a second, and two relays and a maintainer add under 17. Tests hold both.
A relay reads the roster three times a second whatever the lake's size, so `fleet`'s twelve relays and eight maintainers do go over 100.

## Subscribers of quiet tables

A relay hears at once of the commits that pass through it, but a writer may have gone to the bucket. So it looked at each subscribed table once a second, and more often after a move. A look is four gets: the next position, the floor, the bookmark and a receipt.
Such gets were 9,200 a second at a tenth of the load and 11,100 at a fifth, so most of them did not follow the reads.

A poll of a quiet log is now one get of the next position, and a whole look only if that is filled, or every ten seconds. A follower needs no fresh head to be right.
If the position is filled and trimmed between two polls, or the log is rolled back, it hears of that up to ten seconds later.
With 1,000 subscribers and no analysts, relays made 5,700 such gets a second before and 2,400 after, in one run each.

## Small files

This follows the load, but every reader pays for it. A maintainer merged a table's small files every 5 s, and a merge takes about as long as its files took to gather. So at half of `fleet` the hottest table had up to 16,000.
It now merges as soon as 1,024 should have gathered, but at most once a second. Tables with under 200 commits a second are as before.
In simulated time, 500 commits a second now leave under 1,600 files, where five seconds bring 2,500.

The first draft took the rate from the commits in the maintainer's head. A head that has just been opened has few of those, and one that is in hand after a long merge has no recent ones, so the test found 2,005 files. The checkpoints' marks now count too.
**No real run shows a gain.** Only that draft ran on separate machines, and left 10,000 files at 30% of `fleet` and 52,000 at its full rate. There a merge itself is probably too slow.
