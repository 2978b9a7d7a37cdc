# A Spark batch may not choose among rows that have no order

A stream's sink for a table with a key takes each key's last row. Behind a join of two streams, an aggregate or a function with state, [any row may come last](bugs/spark-shuffle-gave-an-older-row.md).

| Option | |
|---|---|
| Carry each row's place through those steps | Changes the state that checkpoints hold. Not built |
| Refuse such plans | Stops the usual jobs, which give one row for each key. Not built |
| Refuse a key that comes twice, as a job's upsert does | A join of streams often gives the same row twice, and that is harmless |
| Refuse a key that comes with two different rows | Chosen |

`KeptOrder` lists the steps whose rows follow a stream's order, so an unknown step counts as unordered. It shuffles and sorts such a batch by the table's key, each task skips a row that equals the one before, and the commit counts its keys as it does for a job. So the core says which keys are equal, as two spellings of a UUID are, and Spark only which rows are.

The first rows of a source are unordered too if its table has a key in two rows, since an update may have reordered those. That costs one read of the keys when the stream starts. A table with no key keeps the order of its commits in its row ids.

**Treating every shuffle so** would have deleted `KeptOrder` and `OldestFirst`. But a stream of events that is joined with a static table gives a key many different rows in most batches, and lands the right one today. So both stay.

**State rows were counted twice** beneath a `union` or `observe`. There `KeptOrder` sorted all the rows, and Spark samples before such a sort, which ran `dropDuplicates` again. Rows now go back to the partition in which they were numbered, which needs no sample.

The check is of the whole batch. So a union of an aggregate with a plain stream is refused if the plain one gives a key twice. A refused batch stays in the checkpoint, and the query goes on once it is mended. A job's and a `foreachBatch`'s upserts already refuse any repeated key, and so does complete mode.

## Unions

A union's later branch won, so a stream that was split and put together again could give a key its older row.

| Option | |
|---|---|
| Treat every union as unordered | Refuses a split by key, and history that is followed by a live topic. Both are right. Not built |
| Number the rows at their source, in each branch | Gives the right row only if two scans of a source are cut into the same partitions, which no source promises. Not built |
| If two branches read one source, take each one's last row for a key, and refuse two that differ | Chosen. It costs two shuffles |

Different sources have no order between them, so any winner is right there. A lake's source is known by its table's id, and another by the text with which Spark describes it. Two different texts for one topic pass for two sources.
Spark would plan an aggregate of a stream with state, so the last rows are picked by its `WindowGroupLimit`, which keeps none. That drops rows, so a sink that keeps or refuses duplicates does without it.
A wrong guess was that every leaf tells its stream in one way. The leaf of a newer source has its own field, and a source with nothing for the batch becomes an empty list with no stream.

## Steps that were wrongly taken to keep the order

A review of each step in `KeptOrder`'s lists against Spark's plans found four more.

- **Files.** Spark takes files into batches oldest first, and then packs one batch's files into tasks largest first. So a key got the row of the smallest file, in a plain copy of a folder. To refuse that would have stranded the query, since a batch's files are fixed in the checkpoint. `FileOrder` gives each row a place by its file's time and path.
  A shuffle hides the file from `input_file_name()`. So where that is called behind a step that cannot carry the place, the batch counts as unordered.
- **`coalesce`.** It groups partitions by where they lie. The first test passed, because without adaptive execution a shuffle's output lies nowhere yet when the groups are made. With it, two keys of six got an older row. It now counts as a shuffle.
- **A limit** gathers all rows in one task, in the order in which they are fetched, so it counts as unordered. This is from reading: on one machine they come in order.
- **A join with a hint on both sides** may broadcast the stream, so it counts as a shuffle. This is from reading too.

`UnorderedTest` and `StreamsTest.aKeysNewestRowWinsThroughShuffles` have the cases.
