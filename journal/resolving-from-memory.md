# Resolving from memory, and slowing the writers

**The problem.** At 3,000 changes by key a second on 10 million rows, a resolve took 3 to 5 s and the backlog reached 6.7 million keys in 20 s. Of 199 reads, 135 never ended. Nothing bounded that backlog.

## The roofline

A commit of `changes` has 206 keys on average, so ten times its load is 620,000 keys a second. On 100 million rows, by arithmetic:

| Each second | Through the key index | From memory |
|---|---|---|
| Finding the old rows | The keys touch 55% of its 780,000 blocks, so nearly all 2.4 GB is read and checksummed: over a core | Two cache misses to take a row out, and two to put one in: 0.15 core |
| Compaction | Files are rewritten once a fifth is dead, so 2.2 million old rows, and each new row about three times | The same |
| What a resolve depends on | Indexing those 4 million rows again. Until then it scans them | The log, and the files that are new |

Row ids outlast compaction, and a resolve wants only ids. [The index](key-index.md) could not be a map of ids, since it must find rows and serve old versions. A resolver needs neither.
So a maintainer reads every key once, and then follows the log. Rows that others kill by id are noted in a set, and swept out in bulk. A restore, or any commit but a compaction that removes files, makes it read the keys again.

The map costs 30 bytes a row, and the index remains for tables that do not fit. A hash table that doubles as a whole would take up to 67 bytes a row, so each bucket is a small vector. That was not timed against it.

## What it gained

All of these are single runs **on a machine whose 32 cores were full with other work,** where the maintainer has the lowest priority.

| | A resolve | Unresolved keys | Reads |
|---|---|---|---|
| 1,000 a second on 5 million rows | 3.1 s to load, and then 0.8 to 1.1 s, on 0.6 core | 1.6 million at the start, and then 220,000 to 430,000 | All ended, with a p99 of 1.3 s |
| 3,000 a second on 10 million, with about 15 cores for the whole run | 7 and 12 s, on one core | 12 million | 166 of 195 never ended |

The profile of the first showed three more costs. Their gains were not measured apart.

- Sorting the backlog was a third of the readers' time, nearly all in cache misses. Keys are now dealt twice, the second time within the cache.
- The maintainer looked 5 s late, or 15 after half a minute's rest. A writer had begun to resolve by then, and one of the two lost its work. A large table with a key is now looked at every second, if the lake is small enough.
- Each writer whose turn it was read the whole tail of the log to weigh the backlog. It now reads a summary, and passes if anybody has reserved the chore.

## On 100 million rows

One run each of 50 s, on 32 quiet cores.

- **`merges`, with every change.** Loading the keys took 7.4 s, and later resolves 0.4 to 0.7 s for 30,000 to 140,000 keys. The maintainer used 1.2 cores and 5 GB. The streams' p99 was 155 ms, and scans took 0.96 times as long as at rest.
  Every statement landed at its first call: a delete in 1.2 s (2.5 at rest), and a merge of 50,000 in 8.3 s (5.3). The times at rest were taken beside the first build of the index, which flatters these ratios.
  The merge of ten million took 18 s at rest. Under load it ended just after the streams did, so it has no ratio. Its first pass took 7.8 s.
- **`tenfold-changes`, before.** One resolve ended, after 16 s. The backlog reached 19 million keys, and 41,524 of 150,198 commits were not saved.
- **`tenfold-changes` and `changes`, with every change,** both ended with no result and almost no work done, and their errors were not kept. That build's test store had a fault in large puts, which is the suspect. So neither is measured.

## Who slows the writers

| Option | Verdict |
|---|---|
| Writers pause when they see a large backlog | Only one change in 262,144 keys looks, so the rest go on |
| The committer counts unresolved keys | The state would need a count that old committers drop, and it cannot tell a slow maintainer from none |
| **The maintainer puts a rate in its reservation** | Chosen. It lapses with its holder, so a lake with no maintainer is never slowed. The committer needs only a token bucket |

The rate follows the backlog's growth since it passed the limit, and not its size. Otherwise one bulk upsert would bring every light stream down to the floor. [The rules](../spec/compaction.md#when-it-falls-behind) have the numbers.

## Several maintainers

One used to take over as soon as a million keys were waiting, so under overload all of them did the same resolves. They also read reservations from a head that a relay's answers never renewed.
A light stream needs no reservation, which would cost a put: a maintainer that sees a resolve which it did not make passes its turn.
