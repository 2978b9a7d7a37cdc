# A folder's failed sync was tried again and then believed

**Open.** Only for other handles than the one whose sync failed: `a_sync_that_failed_is_not_made_good_by_another_handle` is expected to fail.

**Showed.** By reading: after the error, the retry found its own object, synced the folder again, and acknowledged the commit. Errors from the folders above the lake were ignored.

**Cause.** Linux reports a failed write-back once, and may then count the pages as clean. A second sync succeeds with nothing written.

**Fix.** After one failed sync a handle writes nothing more, and shows no object that is not yet synced. The commit's outcome is unknown. A key is called taken only once its object is synced.

**Test.** `a_sync_that_failed_is_not_made_good_by_one_that_works`.

**Cost.** The handle must be opened again. Another handle is not told of the failure, and believes its own sync: a note on the disk could be lost too, or come after that sync, and none has been tried.
