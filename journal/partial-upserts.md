# Upserts that leave columns out

An upsert stored null in each column that it left out, so after `add_column` every older stream wiped the new column ([N2](bugs/N2-upsert-erases-columns.md)).
It must keep the old values, as of its own version. An upsert must also go on reading nothing wherever that is right.

## Who can tell that there is nothing to keep

A writer cannot. A warm handle has not seen the new column, and believes that its rows are whole. Any handle can be overtaken by a write that fills a column.
So every upsert says what it leaves out, including "all that is newer than my definition", and the committer judges it (R15).

A state lists no files, so it now lists the fields that have *never held a value*. Replay takes a field off when a file's bounds allow one.
Bounds covered only 16 flat columns, so files of a table with a key now also name their empty fields, up to 64.

| Option | Why not |
|---|---|
| List the fields that *have* held a value | 0.1.0 drops the list from its checkpoints, and an empty list would then let every upsert through |
| Work it out from the manifest | It is exact, and would serve old tables too. But nothing on the way to a commit may grow with the table |
| Store partial rows, and combine them on reading | No writer ever reads or retries. But every reader, compactor and engine must learn it, and 0.1.0 is shut out of the table |

## Older committers

0.1.0 drops a field that it does not know, and would save the upsert with no condition.

| Option | Why not |
|---|---|
| A feature on every table with a key | It shuts 0.1.0 out of tables that need nothing new. An old table would also need a version of its own to take it up |
| A feature that `add_column` takes up | 0.1.0's own `add_column` would not, and it says nothing of the first columns |
| A new kind of action | 0.1.0 could not decode the post or the call, and the writer would wait out its timeout |
| **A request that is malformed without its condition** | Chosen |

The request has an empty `keys` beside `by_key`, which 0.1.0 refuses, and so does this release if `left_out` was dropped on the way. The refusal by a new committer is an
old one, `read_changed`, since 0.1.0 must still replay the log. The writer answers both alike, with a request that 0.1.0 judges correctly. The log holds nothing new, and no table needs a feature.
The price is that through an old committer even whole rows are refused once, and may have to be sent again.

## Reading

The rows are uploaded as before, with nulls. Memory holds which fields each key left out, so a stream is read once, and its batches or dicts may all differ.
To keep values, the writer reads its own files back 64 MiB at a time, streams the old rows of those keys past them, and uploads the result.
It commits that as a change by key with the guard of `since=`, from the version that it read. A merge's conflicts would not do: they let a racing append of the key through.

When the guard refuses it, it does that again from the first upload. The pause is about half of the last try and does not grow, which would favour whoever had just won.
A transaction keeps its writes as they were given and makes them all again, so each sees those before it.

## Choices

- Of a key that stands twice, the newer row gives the values.
- In `apply` a key's last row wins, as 0.1.0 promised, so a partial row keeps the table's values and not those of an earlier row or delete in its batch.
  `1c638d94` built the other reading, in which the rows take effect one by one. That suits a change stream with partial updates, but it broke the promise, and could cost an upload and a read for each field. It was taken out again.
- A struct's fields are kept one by one. A null struct is a value that was given, and lists and maps are single values.
- A required column may be left out if every key has a value to keep. The first upload then has a looser schema, and is never committed.
- `INSERT OR REPLACE` with a list of columns keeps the others, as DuckDB's does.

## Slow upserts

One whose tries outlast the lock [starved](bugs/slow-partial-upsert-starved.md). Only the last of these was built.

| Option | Why not |
|---|---|
| A longer lock | Every other writer would wait for the whole upload |
| Move the contested keys to a small file, and write the large one again | A stream that roams over its keys would still starve it |
| A change by key that kills its own stale rows | No release has written that, so it would need a feature |
| **Take the old rows away by id, and make passes as a merge does** | The log holds nothing new |

## What is left

- A field never returns to the list, and one is not on it if 0.1.0 has written a checkpoint since the field was added. Upserts that leave out such a field read, though it may be empty.
- An upsert that reads is refused by any whole row or delete of one of its keys, and then copies all its values again. [It passes over upserts that kept the same columns, and takes the lock if it keeps losing](redone-statements.md#upserts-that-keep-values).
- Each 64 MiB of input looks for its old rows apart. With scattered keys and no key index, that is a scan of the table each time.
