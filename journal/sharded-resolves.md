# Maintainers share one table

**The problem.** One maintainer resolved a whole table. [From memory](resolving-from-memory.md) that takes 30 bytes a row. Otherwise it took the key index, whose copy on local disk ends at 1.4 billion rows, and which names files, so that each compaction had to be indexed before a resolve could use it.
The log also refused any resolve that had missed another, so a second maintainer added nothing.

The options below were weighed by reasoning. Only the chosen ones were built.

## What the log knows

A row has one key, so resolves of different ranges of hashes mark different rows. There are always 64 *shards*, and a resolve names any set of them in one number. So no table is ever cut anew, and a maintainer makes one commit for all its shards.

| Option | Verdict |
|---|---|
| Readers keep track of each shard | Manifests, `verify` and every older reader would have to learn it |
| Each resolver works out how far all shards have come | It sees the others a round late, and readers would wait that round |
| **The committer does, and writes it in `resolves`** | Chosen. To everybody else a shard's resolve is a `kill`, and the last of them is a resolve as before. No reader feature is needed |

`resolves` must never fall, or the changes before a restore would apply again. A state from an older checkpoint does not know its last value. So it is left out until each shard has had a resolve of its own, which is later than all of those.

A resolve by hand would lose every race against maintainers that resolve ten times a second. It now takes only the shards that are behind.

## Who has which shard

Rendezvous hashing gives two maintainers 32 ± 4 shards, and a version with bounded loads moves shards between those that stay. Here a moved shard costs a read of every key. So each maintainer keeps what it has, gives up what is over its share, and reserves what is free.
The old owner goes on until it sees another's resolve of a shard. That takes no third state in the log, but the two race meanwhile. The loser therefore tries again at once, since a look at the table first would make it late every time.

A maintainer that came later at first never joined: it looked for a backlog, and the others left none.

Sharing has a price. Every maintainer follows the whole log and hashes every new row, and a reader waits for the slowest of them. So a table is shared only when one maintainer lacks the memory, or has fallen behind.

## The map on disk

| Option | Verdict |
|---|---|
| A hash table in a file | Each new row would rewrite a page |
| Levels of sorted runs | A key costs a read of each, or filters of 10 bits a row in memory |
| The map in the bucket too | A takeover would not read the table's keys. But it would have to be true of a version, across restores, and erasure would have to reach it |
| **One sorted file for each million rows, and the newest in memory** | Chosen. A key costs one read of 4 kB. With a sixteenth of the rows in memory, each new row is written about sixteen times, in order |

The files were at first parts of the key index. Rewriting one then held 150 MB, on up to 32 threads at once. They now have blocks of one page, with the first hash and the checksum of each in memory, and are rewritten 64 blocks at a time.
A file that cannot be read back costs the map, which is read again from the table. Each has another limit, so that they do not all come due at once.

## What it does

**200 million rows.** `sharded-changes` has four maintainers of 4 GB, each with disk for a third of the keys. This is one run of 66 s on 32 cores that ran nothing else, with the store in memory and the maintainers' files on the disk. Every answer was right.

| Medians in ms, on a kept handle and a new one | At rest | Under load | Limit | MB at rest | Under load |
|---|--:|--:|--:|--:|--:|
| `count` | 163, 81 | 160, 211 | 545, 422 | 0 | 0 |
| One column | 995, 1,015 | 1,172, 1,214 | 1,793, 1,823 | 806 | 838 |
| Whole scan | 3,992, 3,901 | 5,845, **6,831** | 6,288, 6,152 | 4,804 | 5,036 |
| One key | The index was not built yet | 377, 409 | | | 5 to 16 |

Each maintainer resolved 12 times a second, and the largest held 2.2 GB. Together they used 2 to 3 cores, compaction included.
They read the keys in 10.5 s, so the first resolve came 18 s into the stream. Until then the machine was full, commits had a p99 of 1 s, and some plans were refused. Afterwards that p99 was about 100 ms in all but one of the spans of 6 s.

An earlier run had the store on the same disk, whose puts then took up to 950 ms. One maintainer got its shards in two steps there, and read all the keys twice. Now each waits until its share has stood for 2.5 s.
That run was also void: the benchmark demanded that no row of an unresolved change be dead. It now counts them by shard, from the writers' own records.

**One, two and four maintainers.** `scale resolve` gives each one core, and its keys on disk. These are keys a second.

| | One | Two | Four |
|---|--:|--:|--:|
| 20 million rows, a read of the disk for each key | 352,000 | 598,000 | 897,000 |
| The same, once the keys of one block share its read | 647,000 | 854,000 | |
| 100 million rows, with the maintainers frozen while the backlog is written: two bursts | 672,000 and 848,000 | 1,119,000 and 1,303,000 | |

Two were to resolve 1.8 times what one does, and resolve about 1.6 times. Each decodes and hashes all the new rows, which weighs more as the rest gets cheaper. A change that listed its rows' places beside its hashes would spare that.
In the second row the writers probably set the pace, which is why the trial now freezes the maintainers.

**Real clients.** Beside 30,000 upserted keys a second, two maintainers with `--memory-limit 1GiB` shared a table with a text key. They held 0.65 GB at most. These are medians of five in ms, at rest and under the stream, on a machine with five times more work than cores.

| Rows | Python: `count` | A sum | One key | SQL: `count` | A sum | The command: a sum |
|---|--:|--:|--:|--:|--:|--:|
| 400,000 | 97, 109 | 73, 189 | 99, 143 | 79, 154 | 72, 182 | 350, 416 |
| 20 million | 36, 183 | 115, 575 | 264, 1,100 | 24, 194 | 122, 633 | 528, 1,207 |

**What is left.** A maintainer that starts, or takes over, reads the whole key column, which is 160 GB for ten billion UUIDs. No change is resolved in full meanwhile. It could read its own range of the key index instead. Lookups still use that index, and one maintainer still builds it.

## The feature

An older committer would take a shard's resolve for a malformed one, and its checkpoints would drop each shard's place. So writers must know `sharded-resolves`, which the log requires before the first such resolve.
It meets the other features as [dated resolves](ids-in-hindsight.md#the-feature) do, with these differences:

| Beside | |
|---|---|
| Transactions | A resolve waits behind any other in the queue, so the committer's `resolves` is of all before it |
| Compaction, vacuum | A row that its shard has marked may be dropped while its change is unresolved. Readers look only among the rows that are not dead |
| Restores, repair | They resolve all shards, or remove files. Either way each maintainer reads the keys again |
| Erasure | The files have no names, and hold hashes of live keys and of those that have gone since each was last written |
| A large lake | Its tables are shared out among maintainers, so each reports those in which it has a seat, and they become everyone's |

The model has resolves of either shard from any version, and the simulation's resolvers take shards at random. `tables/hindsight/shards.rs` adds, kills and freezes maintainers whose keys fit none of them, and `check-shards` does so with real processes. The golden lake `resolves` has such resolves.
