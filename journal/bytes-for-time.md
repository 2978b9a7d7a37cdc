# Bytes for time: how many copies of the rows to put

**Problem.** In `tenfold-lake` relays put 215 MB a second for 70 of rows, and the store writes each byte three times. Its disk gives way, and on separate machines so do the links. The aim was to put the rows about once, with no longer tail.

Of the 215, segments were 160, packs 55, and checkpoints, hints and receipts under 2. A segment that nine commits wait for went five times, whether it held 2 KB or carried a MiB. So a table with 500 to 1,500 commits a second put five times its rows, and a busier one, whose rows are in packs, put them twice.

## The limit

**One times and the same tail cannot both be had.** A put's p99 is 160 ms, and only a second copy shortens that. If copies are independent, these follow from the store's profile.

| The second copy goes | Bytes, in times the rows | The put's p99, in ms |
|---|--:|--:|
| Never | 1 | 160 |
| After 80 ms | 1.12 | 128 |
| After 52 ms | 1.33 | 112 |
| At once | 2 | 86 |
| At once, with a third | 3 | 65 |

A commit in a pack then waits for the segment under way and for its own. With no files at all those two take 47 ms at the median and about 85 at the p99.
So **`tenfold`'s limit of 110 ms for warm appends cannot be met with one segment in flight,** at any price: with nine copies of every pack and segment its p99 was 121.

## What was tried

These are from `examples/waits.rs` in simulated time, with files of 22 or 23 KB and one seed each. Waits are the hottest table's p50 / p99 in ms. The commit "Try other numbers of copies for packs and for segments that carry files" has them all, and the next takes the losers out.

| 3,000 commits a second to one table | Wait | KB put for a commit | $ |
|---|---|--:|--:|
| **Two copies of a pack, and five of a segment** | 93 / 156 | 47 | 1.30 |
| A late copy of a pack | 105 / 195 | 31 | 1.13 |
| The same, with nine copies of a segment | 99 / 190 | 32 | 1.38 |
| The same, with packs of 256 KiB | 93 / 177 | 30 | 1.67 |
| Two of a pack, and nine of a segment | 88 / 150 | 47 | 1.60 |
| Three of a pack, and nine of a segment | 81 / 133 | 70 | 1.88 |

| Commits a second to one table | Carried five times | **Capped at 36 MB a second** | All in packs, twice |
|---|---|---|---|
| 300, as in `storm` | 56 / 113; 103 KB | 55 / 112; 102 KB | 102 / 188; 46 KB |
| 500 | 58 / 113; 110 KB | 62 / 126; 68 KB | 100 / 182; 46 KB |
| 700 | 60 / 119; 110 KB | 71 / 159; 46 KB | 99 / 171; 45 KB |
| 1,000 | 68 / 162; 108 KB | 80 / 179; 45 KB | 97 / 179; 45 KB |

So the cap has a price where bytes are free: **up to 40 ms of the p99 at 700 commits a second.** It leaves `storm` alone.

A log used to be flooded when its segments carried 1 MiB on average. But packing makes segments quicker and so shorter, and a log of 1,000 to 1,700 commits a second went back and forth. It is now flooded from 24 MB a second, where two copies of a carrying segment wait as long as packs do.

## On real processes

These ran for 15 s on 32 quiet cores with the store in memory, and every answer was checked. The first row is three runs, which alternated with the others, and each other row is one. Those also have [smaller files](the-cost-of-a-small-append.md), which take 14% off every byte count, and [merges by spans](merging-by-spans.md).

| | `tenfold-lake`: MB put a second | p50 / p99 | The store's cores | `tenfold`: MB | p50 / p99 | The store's cores |
|---|--:|---|--:|--:|---|--:|
| Before | 215 to 221 | 110 to 118 / 259 to 653 | 7.4 to 8.2 | 139 | 97 to 98 / 201 to 213 | 3.3 to 3.6 |
| No cap, and packs from 37 MB a second | 240 | 103 / 249 | 6.9 | 126 | 95 / 207 | 2.7 |
| **The cap, and two copies of a pack** | 142 | 112 / 291 | 7.1 | 124 | 94 / 204 | 2.6 |
| The cap, and a late copy of a pack | 121 | 121 / 264 | 6.9 | 85 | 110 / 224 | 2.6 |

The p99s of `tenfold-lake` differ by less than those of one build do. A late copy of a pack saves a third of its bytes, but costs every commit in a pack about 15 ms, so packs still go twice. A relay [whose link is full](relay-overload.md) already stops sending copies.

## Wrong guesses

- **That bytes were the store's processor time.** With the store in memory it took the same 6.9 cores for 240 MB a second as for 121. They matter to its disks and to links.
- **That more copies make a segment much quicker.** Nine gave a median of 46 ms where five gave 47. The copy that lands first is seldom the first to be answered, and one that finds the key taken must read it back.
- That a segment which only names packs is cheap beside them. It is, but a flooded log's segment also carried up to 128 KiB, five times. That is now 64.

`a_relay_that_carries_many_files_puts_little_over_twice_their_bytes` holds the gain.
