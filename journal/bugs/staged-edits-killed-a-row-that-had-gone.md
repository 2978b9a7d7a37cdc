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
