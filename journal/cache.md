# The cache

Every read fetched its data files again. A pass of TPC-H at scale 1 read about 2,100 MB from our store, and so did the next.
DuckLake read 209 MB, and then nothing. Most of our bytes were not even wanted: a reader bridges gaps of up to 512 KB between
columns to save requests, and then threw those bytes away.

[everyday-calls.md](everyday-calls.md) has what the cache gains by itself.

## What it holds

Footers, column chunks and pages, still compressed, and the digests that `history` shows. The columns in the gaps are kept too, since they have been paid for.
It is `quick_cache`, whose policy lets one long scan pass without pushing out what is read often. It has one shard, because each shard has a budget of its own, and a chunk must fit in it.

We did not cache decoded arrays. They are several times larger, and depend on the table's definition as well as on the file.
We did not build a tier on disk, as it would keep erased rows after its process had gone. Manifests keep the small cache that they had.

## What it must not do

| Danger | Rule |
|---|---|
| A stale answer | Heads are never cached. A file's name is never used twice, and an import is known by its address and its seal together |
| Damage that sticks | Bytes go in only after their checksum or their seal, and the check of the file's name. A file that has neither is not cached. Checksums are checked again at each use |
| Damage that is hidden | Only scans, SQL, `changes` and `history` use it. `verify`, repair and compaction read the bucket |
| One handle's rights serving another | Handles that ask for one size share that budget, but never an entry. `allow_imports` is checked before any lookup |
| Erased rows | An entry goes within the hour. A scan that is over a minute old, or older than its table's retention, first checks that its version has not expired |
| A large writer | A table's writes, resolves and subscriptions do not fill it. A SQL statement fills it with what it scans |
| Memory that other work needs | It takes at most a quarter of the limit. It is emptied when less than a quarter of the limit, or 1 GiB if that is less, would be left free |
| A fork | A child makes its own, and never touches its parent's, whose locks may be held |

The first draft kept a small file as soon as its footer was sound. Such a file is fetched whole, so a flipped bit in a column would have stayed
for an hour after the bucket was mended. Every chunk that comes with a footer is now checked before any is kept.

A folder gets no cache by default, as the system has one. Nor does the JVM, whose engines budget their own memory, or any command but `sql`.

## The memory limit

`memory_limit` lowers the limit that a handle's SQL spills by, and its cache with it. It is not held against what the process really uses.
That would fail every query of a notebook that holds one large frame. The limits of the machine, the container and the process are still checked that way.
