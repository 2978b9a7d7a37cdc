# One flipped bit in a log emptied the store

**Showed.** With a bit flipped at the start of each log, the store started healthy and empty, and deleted the folders that held every object.

**Cause.** raft-engine cuts its newest file at any damage, as if a crash had torn it. A shard with no record was founded anew, and its keyspace removed as a leftover.

**Fix.** Batches are numbered, and after each sync the number goes to a small file beside the log. A trial opening, which cannot cut files, must reach it, or the folder counts as damaged.
If that note cannot be read, a log that would lose any bytes counts as damaged. A log's first batch has a record for every shard, so a missing record is damage too, as are objects with no log, or no list of their files. Leftovers are removed only after everything has opened.

A failed sync stops the process, but Linux goes on showing the pages that it could not write. So the log's pages are dropped from the cache before it is read. `test_a_write_whose_sync_fails_is_not_called_saved` makes one fail.
Two more ways to the same loss were found later: [a failed read](log-cut-at-a-failed-read.md), and [damage to rewritten records](damage-to-a-rewritten-log.md).

**Test.** `no_flipped_bit_or_cut_loses_a_synced_batch_in_silence`, `a_flipped_bit_in_the_only_log_erases_nothing`, `objects_whose_log_is_gone_are_not_erased`, `a_log_that_is_damaged_along_with_its_note_does_not_pass_for_torn`.

**Cost.** One unsynced write of 24 bytes for each sync, and the log is read twice at a start. A node with a damaged log is copied afresh, or stays down if it has no peers.
After a loss of power the note may be some seconds behind, and damage to just those last batches still passes for an old disk.
