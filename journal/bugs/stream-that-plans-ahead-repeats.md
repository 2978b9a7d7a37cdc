# A Spark stream that plans ahead started again if its place was forgotten

Only with `async-micro-batch-planning-enabled`, which is off by default.

**Showed.** A stream with `async-micro-batch-planning-enabled` read a table and was stopped. The table got 260 appends, and the catalog lost its history, as it does after two days with no load. The stream then gave every row from the first, with no error.

**Cause.** That planner takes a place that it cannot find for no place, where the ordinary one fails. On Iceberg's own tables what lay before the place has expired with it.
Here a history that is made anew goes back to the table's creation, if that is within 10,000 commits, and its older appends share a snapshot. Two catalogs that load at once can lose a place too.

**Fix.** A place can be found for as long as any append before it can be read. Before a Java client is shown an `append`, its id is noted by put-if-absent, so that no server loses another's.
A noted id that a history lacks is listed beside it, as a snapshot that cannot be read. The stream finds it and fails, as the ordinary one does. A new stream starts at an ancestor of the current snapshot, and never meets it.

Once the table has 10,000 commits, or its lower `ledgerline.incremental-commits`, places from before the history's start are dropped. If a history goes back so far again, Java clients are shown those appends as unknown.

The notes outlast the cache. They come in runs of 1,024, and the last of a run holds the sum of all before it. Its writer then deletes the rest of the run, and empties the last of the run before, whose key stays for good.
So a server that finds a number free asks whether that run has ended, and if so goes on from its last note. Nothing rests on a listing or a clock, and a late put or delete touches only a hint or a run that has ended.

Java keeps the metadata that it has if a load names the same file. So an answer that the notes change names a copy of that file, with a hash of the change in its name.

**Test.** With Spark, `test_a_stream_that_plans_ahead_gives_no_row_twice` and `test_nor_does_it_once_another_servers_history_has_won`. `a_place_is_found_for_as_long_as_an_append_before_it_can_be_read` draws restarts, idle days, cleanup,
changes of the limit and loads by two servers. `no_place_is_lost_to_a_race_or_to_a_sum_that_lands_late` failed at first: a server took an old note with the same bytes for its own, and looked no further.
`a_place_in_an_old_table_outlasts_a_sum_that_lands_late` and `the_notes_of_places_stay_few_and_lose_none_to_late_puts` put old sums and notes back. Spark's cache has `test_nor_if_its_place_was_noted_after_spark_had_loaded_the_table`.
Before there were runs, eight clients loaded a busy table from two catalogs for 40 s. Of some 400 places that they saw, 36 were then missing, and 164 once the history was lost. With notes, none was.

**Cost.** Only Java clients pay.

- Three more reads for each load, or two reads and two puts if it shows something new. With one read fewer, the medians over 400 versions were 81 ms where they had been 68, and 185 where they had been 157: one run of unoptimised builds, on a busy machine. Among those eight clients the median was 1.3 s for 1.0, and the longest 4.0 for 2.4.
- If the notes change the answer, one more read, and one copy of the metadata file for each version and change. One load in 1,024 that show something new also deletes a run. If it dies first, that run stays.
- About 1,000 small objects, and an empty note for each run: 31,000 a year if a new version is loaded every second. And 185 bytes of metadata for each lost place. A table of 400 appends that was loaded after each had 544 in its new history: 178 kB where it had 77, and had had 552 before the loss.
- With that planner, `availableNow` went on in a new history that had lost the stream's first snapshot but not its place. It now [fails as the ordinary one does](stream-of-what-is-available.md), and goes on under another trigger. The first snapshot is a place like any other.
- A raised `ledgerline.incremental-commits` no longer brings back, for Java clients, appends that they were shown and that were forgotten after the first 10,000 commits.

**Left.** It does not help a checkpoint whose place was lost under an earlier release, which noted none, or once somebody has deleted or damaged the notes.

**Tried.** Three other fixes were built, and run with Spark 4.1 and Iceberg 1.12. A stream whose place is lost makes the same requests as one that began on an empty table, so the catalog must refuse both or keep the place.

- **A mark that outlasts the cache,** so that the shared snapshot of a history that is made anew is unknown. The stream failed, as it should. But so did new streams of both planners, one from an early time, and PyIceberg's read from the start: all had given 261 rows.
- **Seeing the search for a missing snapshot.** With `snapshot-loading-mode` set to `refs`, Java asks for all snapshots when it lacks one. A proxy put unknown appends at the start of that answer alone. The stream failed, and new streams worked.
  But the planner first refreshes its table, and a table that has changed asks no more. So all rows came again if a commit fell between the opening and that refresh, and from a table in Spark's cache. And a stream that had begun on an empty table failed when it was started again.
- **A snapshot for each of a table's first 10,000 appends,** so that a new history has the same places. This mended the case above. But rows still came again if the ordinary planner had left the place, if a load had come between two appends of one millisecond,
  or if another server's history had won on an older table. And every engine paid: at 9,900 appends, in one run of unoptimised builds on a busy machine, a first load took 17.6 s where it took 3.8, and each later one 1.3 s where it took 0.08.

At first an old table's notes went in the day's cache, and only their sum outlasted it. A late put could set that back, and after two days with no load Spark gave every row again.
