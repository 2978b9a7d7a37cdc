# Maintainers share a large lake's tables out

**The problem.** In `fleet-tenth`, two maintainers spent $3.92 for each million commits, nearly all on gets. At 30% of `fleet`, eight made 49,000 gets a second, which was 60% of all requests.
Each opened all 100,000 tables as fast as it could, and the hot tables waited in the same queue.

| Option | Verdict |
|---|---|
| A reservation in each table's log | Reading it is the cost that was to be saved |
| A flag that gives each maintainer its share | Nobody takes over from a dead one |
| One get of each table's hint, to find the busy ones | 100,000 gets at each start, and it misses a table that turns busy later |
| **Rendezvous hashing over the maintainers that report their health** | Chosen. It needs no new object, and any disagreement only repeats or delays work |
| **Asking the relays for their busiest tables** | Chosen. Quiet tables can then be opened slowly |

A lake of under 200 tables is not shared out. Following them all costs little, and a dead maintainer's tables are then taken over in 20 s and not 45.

A quicker start would have brought another cost forward. A vacuum takes about a hundred listings, and is due for every written table that has never had one.
For the 17,000 tables that `fleet` writes in a minute, that would be $14 for each million commits. So first vacuums are spread over hours, as later ones are.

## What it gained

These are single runs of `fleet-tenth` for 20 s, on a full machine. The last two kept the store's folders in memory, so they compare only with each other. The changes were not timed apart.

| | Upkeep's dollars | The whole bill | Files compacted | Most small files on the hottest table |
|---|--:|--:|--:|--:|
| Before, with six threads at a low priority | 3.92 | 19 | 251 | 5,920 |
| Before, with the command's threads | 6.15 | 21 | 7,054 | 5,775 |
| After | 0.77 | 16 | 9,418 | 2,208 |

Part of that gain is only put off: two maintainers now take 17 minutes to open every table, and eight take four. The relays spend $14 of what is left.

A relay names only its 16 busiest tables of each second. A dormant table that wakes but is never among those waits for its next look, which takes up to 42 minutes in a lake of 100,000. Eight maintainers used to divide that wait by eight.
