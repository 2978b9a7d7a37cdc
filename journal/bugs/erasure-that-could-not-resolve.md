# A full compaction ended well and left a row that was deleted by key

**Showed.** On a table with a short retention, another compactor merged the row's file, and cleanup deleted it, during each of a slow resolver's four searches.
`compact(effort="full")` then returned as if done, with the row still in a live file.

**Cause.** `resolve` gave the same answer when it gave up as when nothing was left to do. A full run goes by the rows that are marked dead, and this one was not.

**Fix.** `resolve` ends well only if every change from before the call is resolved, by whomever. Otherwise it fails with `UnavailableError`, and so does the compaction.

**Test.** `a_full_compaction_fails_if_it_could_not_find_the_rows_that_were_deleted_by_key`.

**Cost.** A `normal` compaction fails in that case too, and a maintainer counts it as a failure.
