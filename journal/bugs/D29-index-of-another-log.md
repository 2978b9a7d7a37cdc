# A backup whose key index was ahead of its log missed rows, and then killed the wrong ones

**Showed.** The copy numbered its next files as the original had numbered others. `get` missed their rows, and resolving an upsert killed a row of another key.

**Cause.** A run named its files only by id.

**Fix.** A run has a fingerprint of each file, and covers only a file that matches. A builder drops a run that disagrees with the log, and a merge takes from each input only the files that it covers.

**Test.** `a_run_of_another_log_answers_only_for_the_files_that_the_logs_share`, `test_an_index_that_is_ahead_of_its_log_misplaces_no_key`.

**Cost.** Nine bytes in the index's root for each file, and a hash of each file in a lookup. Runs from before this change cover nothing, and are built again.
