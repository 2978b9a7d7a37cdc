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

**A union is still taken to have an order,** and its later branch wins. If one stream is split and put together again, that can be a key's older row, which is a known issue. To treat every union as unordered would refuse a split by key, which is right. An exact check needs each branch's last row for a key, and was not built.

`UnorderedTest` has the cases.
