# Views, and replacing a table

**Problem.** SQL had no views and no `CREATE OR REPLACE`, and engines ask the catalog for both. They had to be the same views in each. These were choices of design: nothing here was measured.

## Where a view is kept

| Option | |
|---|---|
| In the lake log's state, as namespaces are | Every process reads that state, and Iceberg keeps ten versions of each view's SQL. A view at a past time, or in a pin, would need machinery of its own |
| In an object that the state points to | Small, but cleanup would have a new kind of file to fence, and the past still needs its own machinery |
| As a table that takes no rows (chosen) | Names, renames, drops, pins, snapshots, reads at a time and cleanup all work already. A query learns that a name is a view from the read that it makes anyway |

The price is a log for each view, and a set of ids in the lake's state so that a listing need not open them.

A view is planned by itself and then put into the plan of its reader. Pasting its text in would let a `WITH` or a frame of the reader's hide one of its tables.
Its SQL is kept as the user wrote it, because printing a parsed query does not keep its meaning: `- -1` becomes a comment.

## Other engines' SQL

The same text may give other rows here: `7 / 2` is 3.5 in Spark, and `"id"` is a string there. Trying whatever parses would read more views, and give some wrong answers in silence.
So only a short list of constructs is read, and the error names the first that is not on it.

## Replacing

A new table could take over the name in one transaction, and the old one be dropped. But Iceberg's `REPLACE TABLE` keeps the table's identity and writes its files into the same folder, and users of Delta and Iceberg
expect to travel back across a replace. So it is one commit to the same log, which conflicts and resolves as a restore does.

That lets a table's key change, which nothing else had allowed. It is safe because every file goes in the same commit, and a restore now brings back the key with the files. So the key index, which knows files by id,
never meets one under two keys. Changes cannot be read across a change of key, and say so.
