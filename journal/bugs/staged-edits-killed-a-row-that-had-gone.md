# Staged edits killed a row that had already gone

**Showed.** A Java job staged an update of one row, and an upsert of that key refused its commit. It committed the same shares against `latest()`, and that was saved. The key then had two rows.
If a compaction had dropped the old row meanwhile, `count()` was also one too low from then on, and `verify` passed. Spark commits against the version that it read and the catalog looks its rows up, so neither got there.

**Cause.** [Counts and resolves](../ids-in-hindsight.md#bounded-memory) rest on no row being killed twice. The committer checks that only against the commits after a write's basis, so the writer answers for the basis itself.
`commit_edits` looked only for ids that were marked dead, or lay in no file's range. A superseded row is not marked yet, and one that compaction has dropped is marked no more, though its id stays within the new file's range.

**Fix.** Each id must be stored in a file, and be neither dead nor superseded.

**Test.** `a_row_that_has_gone_is_refused_at_each_step_of_its_going`, in `tables/distributed.rs`. It was found by reading every place that fills a `kill`, and then shown in Java.

**Cost.** The process that commits reads the ids of the compacted files that it touches, as an overwrite does, and any unresolved keys. For an engine behind the catalog that is a second read of those ids. It was not timed.

## A key that is not the row's

**Showed.** That fix took the key beside each id on trust. A Java update of the row of key 1 that named it as key 2, and wrote key 2, was saved: key 1 was gone and key 2 had two rows.

**Cause.** The check for duplicates, the claims and the test for a superseded row all go by that key.

**Fix.** The process that commits finds the keys of those ids in the key index, or else in the key's columns, and refuses any difference. It compares sums of the pairs, so it holds none of the rows that it reads. That takes the place of the read of compacted files' ids.
To derive the keys there and drop the caller's would have read as much, and workers still need them to tell which keys are new.
`verify` now also fails if a dead id of the latest version lies in no file. It reads the ids of the compacted files that have dead rows.

**Tests.** `a_row_that_is_named_with_another_key_is_refused` and `verify_notices_a_deleted_row_that_lies_in_no_file`, in `tables/distributed.rs`, and Java's `EditsTest`.

**Cost.** The table has 5 million rows and an integer key, and the rows that change are spread evenly. Both libraries had light optimisation and took turns, on a machine with a load average of 105 to 195, so only processor time says much.
The first two columns are the processor time of one `commitEdits` of deletes in a folder, in ms. The others are the seconds of a whole `MERGE` in Spark with four tasks, on the stand-in store.

| Table | Rows changed | Commit before | Commit after | `MERGE` before | `MERGE` after |
|---|---|---|---|---|---|
| As loaded | 100 | 30, 40, 30 | 40, 20, 30 | 9.5, 7.6, 6.8, 5.3 | 10.5, 14.2, 7.2, 5.4 |
| As loaded | 25,000 | 40, 50, 50 | 60, 60, 100 | 5.0, 5.8, 4.4, 8.9 | 7.0, 4.7, 4.5, 5.3 |
| As loaded | 1,000,000 | 580, 450, 560 | 830, 860, 820 | 21.3, 25.4, 18.1, 9.4 | 30.9, 33.2, 23.7, 16.6 |
| Compacted and indexed | 100 | 80, 70, 70 | 50, 60, 70 | 2.4, 3.2, 2.6, 3.5 | 2.9, 2.6, 2.7, 2.6 |
| Compacted and indexed | 25,000 | 100, 100, 110 | 100, 90, 90 | 3.0, 3.4, 5.2, 3.3 | 3.0, 3.3, 4.6, 3.8 |
| Compacted and indexed | 1,000,000 | 600, 640, 610 | 760, 820, 730 | 8.1, 8.0, 6.6, 13.8 | 7.6, 7.0, 8.8, 13.6 |

So a million rows cost 0.15 to 0.3 s more of processor time. The large merge into files with no index was 6 to 10 s slower in all four pairs, which that does not explain. Run again at a load of 67, it took 7.4, 6.3, 6.2, 8.1, 9.5 and 6.1 s before, and 8.8, 7.4, 6.6, 5.9, 11.8 and 10.6 s after: a fifth more by the medians.
Such a merge now fetches those files' keys once more. It has not been timed on a quiet machine.
