# Deletes, upserts and overwrites

None of the options that lost here was built or timed, unless it says so.

## An upsert keeps hashes, not rows

An upsert must find the old rows with its keys, and may be larger than memory.

| Option | Verdict |
|---|---|
| A join in DataFusion that spills | Needs a local disk, and holds the input until the table has been read |
| The 64-bit hashes that the commit needs anyway | A million keys against a billion rows would delete a stranger's row about once in 18,000 upserts |
| **Write the rows to their final files at once, and keep a 128-bit hash of each key** | Chosen. 16 bytes a key while gathering, and about 34 at the commit |

So the bucket is the spill. Memory still grows with the number of keys: 100 million need some 3.4 GB by that arithmetic.
The table is read after the upload, not before, so the time in which another write can conflict leaves out the slowest step.

One range for all the keys would skip no file when two keys lie far apart. Each key column gets up to 128 ranges instead, cut at the widest gaps.
Into 10 million rows, 10 scattered keys took 81 ms, 10,000 took 313 ms and a million took 511 ms (see [the data path](data-path.md) for the conditions).

## Only an overwrite removes files

A delete that empties a file could remove it. But a removal conflicts with a compaction of that file, and is invisible to the check of rows against rows.
So a delete only ever names row ids, and leaves empty files to compaction. It reads no file that its condition covers by bounds, unless that file stores its ids.

An overwrite does remove the files that it covers, or a table that is replaced every night would keep every night's files until something compacted it. Its range
already guards against other row changes. If a compaction takes those files first, the overwrite turns the removal into a kill of the same rows and asks again,
with the same basis. Nothing is read or uploaded twice but the set of ids, and a kill cannot lose to a compaction, so it cannot starve.

## A transaction's own rows have no ids

Ids are given at commit, yet a transaction may update a row that it appended. Kills relative to the commit's own files would have put a special case in the format
and in every reader. Instead own rows take ids from 2^62 while the transaction lasts, and its files with dead rows are written once more before it commits.

## Writers do not look for a newer schema

A warm append reads nothing, so it may write under an old definition. With field ids that is harmless, with one exception: drop `kg`, add a new `kg`, and a stale
writer's values vanish under the old id. Refusing every stale write would fail 400 streams on each added column. So the definition remembers former names, and only
a revision that reuses one refuses older files. The same list lets an imported file, which has only names, be read after any renames without a look at history.

## What the model test found

Random operations against plain lists passed at once without cleanup. With it, on seeds 0 to 23 and 100 to 1,099:

- A transaction that outlasted the grace period and had changed its own rows was told that a file was corrupt, when cleanup had rightly taken it. It is now told that it expired.
- `history` failed on a table whose log was trimmed at a checkpoint of version 0.
- The model was wrong once. It expected the rows that a restore deletes to show their values in a dropped column that the restore brings back. Whether they do depends on
  whether they were rewritten meanwhile, and no version ever showed those values.

Of five lines removed on purpose, the tests caught four. The fifth made the overwrite's second try retire dead rows that a compaction had kept, which would bring them
back. It has a test now.
