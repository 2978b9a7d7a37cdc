# A named writer's repeat was refused before its sequence was looked at

**Found by** an independent test of transactions, run by a model.

**Showed.** The repeat of a saved batch got `ConflictError` if its reads were not one snapshot, or if it had `merge_schema` and a column had been dropped. It got `NotFoundError` if its source had been dropped.

**Cause.** The writer made those refusals itself, and only the committer knew a repeat.

**Fix.** After such an error the writer looks up its sequence. If the batch is saved, it sends the token with no rows, and gets the first answer.

**Test.** `test_repeats.py`.

**Cost.** A named writer reads one head after a conflict.
