# A folder's failed sync was tried again and then believed

**Cannot be fixed here.** It remains if the process that is told of the failure dies, or is overtaken, before it has left its note, or cannot write one: `nor_if_the_process_that_was_told_dies_at_once` is expected to fail.

**Showed.** By reading: after the error, the retry found its own object, synced the folder again, and acknowledged the commit. Errors from the folders above the lake were ignored.

**Cause.** Linux reports a failed write-back once, and may then count the pages as clean. A second sync succeeds with nothing written.

**Fix.** After one failed sync a handle writes nothing more, and shows no object that is not yet synced. The commit's outcome is unknown. A key is called taken only once its object is synced.

The handle also leaves a note, which every handle looks for after each sync (`folder/syncs.rs`). The note need not outlast a power cut, since the doubt is in the same cache, and it counts only until the machine starts again. A writer now opens a folder before it adds its entry, so the kernel tells it too of a failure that another's sync meets first.

**Test.** `a_sync_that_failed_is_not_made_good_by_one_that_works`, `a_sync_that_failed_is_not_made_good_by_another_handle`. The failure is injected; no disk was made to fail.

**Cost.** About fifteen more system calls for each sync. After a failure the lake takes no write until the machine is restarted or the note is removed.

**No fix is possible** for the rest, for a reader. It finds an entry whose writer has not finished. That writer may have stopped before its sync, and then the reader must sync and go on, for nobody waits for a dead writer. Or it stopped just after a sync that failed, and then the reader must refuse. All that it wrote is the same in both, and the kernel has told only it. A mark made before each sync would tell them apart no better, since the writer can stop between the mark and the sync. Making the entry anew needs the right to write, which a reader may lack. Even with it, a rename of a file over itself does nothing, and one of a copy would change the object's date and could bring back what cleanup has just deleted. Taking the link back would lose the commit of whoever had synced it earlier and gone on.
