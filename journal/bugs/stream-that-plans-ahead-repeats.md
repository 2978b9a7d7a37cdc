# A Spark stream that plans ahead started again if its place was forgotten

**Open.** Only with `async-micro-batch-planning-enabled`, which is off by default, and only if the note of the stream's place is lost too, or was never made. `a_place_in_an_old_table_outlasts_a_sum_that_lands_late` is expected to fail.

**Showed.** A stream with `async-micro-batch-planning-enabled` read a table and was stopped. The table got 260 appends, and the catalog lost its history, as it does after two days with no load. The stream then gave every row from the first, with no error.

**Cause.** That planner takes a place that it cannot find for no place, where the ordinary one fails. On Iceberg's own tables what lay before the place has expired with it.
Here a history that is made anew goes back to the table's creation, if that is within 10,000 commits, and its older appends share a snapshot. Two catalogs that load at once can lose a place too.

**Fix.** A place can be found for as long as any append before it can be read. Before a Java client is shown an `append`, its id is noted by put-if-absent, so that no server loses another's.
A noted id that a history lacks is listed beside it, as a snapshot that cannot be read. The stream finds it and fails, as the ordinary one does. A new stream starts at an ancestor of the current snapshot, and never meets it.

The notes outlast the cache until the table has 10,000 commits, or its lower `ledgerline.incremental-commits`. After that, those from before the history's start are dropped, and if a history goes back so far again, Java clients are shown those appends as unknown.

**Test.** With Spark, `test_a_stream_that_plans_ahead_gives_no_row_twice` and `test_nor_does_it_once_another_servers_history_has_won`. `a_place_is_found_for_as_long_as_an_append_before_it_can_be_read` draws restarts, idle days, cleanup,
changes of the limit and loads by two servers. `no_place_is_lost_to_a_race_or_to_a_sum_that_lands_late` failed at first: a server took an old note with the same bytes for its own, and looked no further.
Eight clients loaded a busy table from two catalogs for 40 s. Of some 400 places that they saw, 36 were then missing, and 164 once the history was lost. Now none was.

**Cost.** Only Java clients pay.

- Two more reads for each load, or a read and two puts if it shows something new. The medians over 400 versions were 81 ms where they had been 68, and 185 where they had been 157: one run of unoptimised builds, on a busy machine. Among those eight clients the median was 1.3 s for 1.0, and the longest 4.0 for 2.4.
- Up to about 10,000 small objects that stay as long as the table, and 185 bytes of metadata for each lost place. A table of 400 appends that was loaded after each had 544 in its new history: 178 kB where it had 77, and had had 552 before the loss.
- With that planner, `availableNow` went on in a new history that had lost the stream's first snapshot but not its place. It now [fails as the ordinary one does](stream-of-what-is-available.md), and goes on under another trigger. The first snapshot is a place like any other.
- A raised `ledgerline.incremental-commits` no longer brings back, for Java clients, appends that they were shown and that were forgotten after the first 10,000 commits.

**Left.** It does not help a checkpoint whose place was lost under an earlier release, or once the notes have been deleted. Past the first 10,000 commits they last two days but for their sum, which a late put can set back.
If no Java client loads the table in those days, the place is lost. With Spark, every row then came again from a history that went back to the table's creation, as one does under a raised `ledgerline.incremental-commits`.
Nor does Spark take in new notes for a table in its cache that has not changed, which matters only if the checkpoint has just come from another process.

**Tried.** Three other fixes were built, and run with Spark 4.1 and Iceberg 1.12. A stream whose place is lost makes the same requests as one that began on an empty table, so the catalog must refuse both or keep the place.

- **A mark that outlasts the cache,** so that the shared snapshot of a history that is made anew is unknown. The stream failed, as it should. But so did new streams of both planners, one from an early time, and PyIceberg's read from the start: all had given 261 rows.
- **Seeing the search for a missing snapshot.** With `snapshot-loading-mode` set to `refs`, Java asks for all snapshots when it lacks one. A proxy put unknown appends at the start of that answer alone. The stream failed, and new streams worked.
  But the planner first refreshes its table, and a table that has changed asks no more. So all rows came again if a commit fell between the opening and that refresh, and from a table in Spark's cache. And a stream that had begun on an empty table failed when it was started again.
- **A snapshot for each of a table's first 10,000 appends,** so that a new history has the same places. This mended the case above. But rows still came again if the ordinary planner had left the place, if a load had come between two appends of one millisecond,
  or if another server's history had won on an older table. And every engine paid: at 9,900 appends, in one run of unoptimised builds on a busy machine, a first load took 17.6 s where it took 3.8, and each later one 1.3 s where it took 0.08.

**Left to try.** Nothing has been built for the late sum. Cleanup could fold a day's notes into an object that is never overwritten before it deletes them. Taking every sum of a past day for a late one would be simpler, but would stop streams that go on today after an idle weekend.
