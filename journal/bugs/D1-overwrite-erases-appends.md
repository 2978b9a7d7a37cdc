# Spark's overwrite erased appends that it never read

**Open.** Only among the threads of one Spark that has its cache on, which the documents say to turn off. An overwrite there can undo what another of those threads writes to the table while it runs.
It can still undo somebody else's write if that other thread has been refused meanwhile, as a refusal lets the handle's next job pass, or if Spark has no token and has opened the table again.
`test_an_overwrite_spares_what_another_thread_inserted_through_its_cached_table`, `test_an_overwrite_spares_an_append_for_which_another_thread_was_refused` and `test_an_overwrite_spares_an_append_after_which_its_spark_opened_the_table_again[False]` are expected to fail.

**Showed.** `INSERT OVERWRITE t SELECT ... FROM t` removed the rows of every append that was acknowledged while it ran.

**Cause.** Spark moves its snapshot onto the newest version and names all of that version's files. The catalog killed all their rows.

**Fix.** A rewrite kills only rows whose ids are older than the version that the engine loaded, which the folder of its files names. Newer rows stay, in whichever file they lie by then.
Spark may load the table again to read it, so the catalog gives each client an id and notes which versions a Java client has loaded. If one may have read a row that would stay, its commit is refused.
The same notes date an overwrite that writes no file.

**Test.** `test_an_append_survives_an_overwrite_that_was_moved_past_it`, `test_a_rewrite_that_may_have_read_an_append_is_refused`, and in `test_spark.py` `check_rivals`, which puts an append before each of Spark's requests in turn.

**Cost.** A Java client's load makes two more gets, and a put the first two times that it sees a version. An overwrite is refused if an append came between two loads of its table by the same client, so Spark cannot overwrite a table from itself while appends never pause.
See also [what Spark's cache made of this](truncate-from-a-cached-table.md).

**Tried.** Sparing the newer rows, and no more. Real Spark then saved an appended row twice, if the append came just before its third request: it had read the row by a later load than the one that it wrote by.
Then noting only the first load of each version. `TRUNCATE` left rows: Spark keeps its old folder when it is shown a version again, so its real load passed for one that was made only to commit.

## Another thread's load

**Showed.** A query in another thread saw an append that an overwrite with no rows had missed. Its load passed for the job's own, and the append was erased.

**Fix.** The answer that opens a table gives a Java client a token for that table: its own, with an id for that handle and the version added. The handle sends it with every later request, and has a note of loads of its own. So a commit tells which version its job had.
For a client with no token, a handle that loads again is given another folder for its manifests. It ignores that answer if it had the version already. So a commit from that folder was overtaken, and may be of any handle that the client has opened.
If there are several, it is refused with a 400 if it would take a row that is newer than the first of those, or than the client's last such refusal. At first that was done only if another load had shown the very same version, and any further commit hid the append.

**Test.** `check_threads` in `test_spark_races.py`, with two threads of a real Spark. It also has `TRUNCATE` pass after a query, and beside steady appends.

**Cost.** The answer holds the token that the request bore. A handle's later loads edit two notes, side by side. A commit of Spark's that adds no file is refused if another thread opened the table, after an append, while it ran.
With no token, such a commit that another overtakes is refused once, and a `TRUNCATE` cannot pass while appends never pause.

## A handle that threads share

**Showed.** With Spark's defaults, `INSERT OVERWRITE t SELECT DISTINCT ... FROM t` had read the table when a native append came, and then an `INSERT` by another thread. The append was erased, whether the job wrote rows or none. In its place a delete was undone, and an upsert.
A `MERGE`, and an `INSERT` of the keys that were missing, [doubled a key](A9-two-upserts-of-a-new-key.md).

**Cause.** The threads share a cached handle, which any commit of theirs moves on. A job asks it for a folder only when its last stage begins. So the folder named a version that the job had never read.

**Fix.** A job of a client that may cache may have read any version since its handle was opened (`crates/iceberg/src/write/cached.rs`). It is refused with a 400 if it takes a row that somebody else has written since, if it writes rows over a table from which somebody else has taken some, or if it doubles a key that came since.
The refusal notes where the next run begins, so that one passes. A `MERGE` is asked only about keys, as Spark checks its files from the snapshot that it read. A client's own commits are known by their versions, among the table's last 10,000. A stream's batch is not asked.
At first only 256 were known, so one thread's 258th overwrite was refused, and a stream that replaces its table was asked too, and so could be stopped (`test_a_cached_table_is_emptied_of_its_own_rows_after_hundreds_of_commits`, `test_a_stream_that_replaces_its_cached_table_is_not_stopped_by_an_earlier_append`).

**Test.** `check_shared` and `check_threads` with a real Spark, and the tests of `test_iceberg_races.py` that use `Cached`.

**Cost.** With the cache on, one thread's statements are refused once in the same cases: an append by somebody else, an `INSERT`, and then an overwrite, `UPDATE` or `DELETE` of the appended rows; or two `INSERT`s of one key. So is a rewrite through a handle that has been in use for 10,000 commits, or for longer than the table keeps versions.
A statement that failed by a conflict has moved its handle too, so its second run can be refused, and only its third passes. The catalog never hears of a conflict that Spark finds itself.
Unless a client says that it caches nothing, each of its rewrites and keyed appends reads its notes once more. If its handle has moved, it reads up to 10,000 commits, and the keys of the newer files.

**No fix is possible** for the rest, short of refusing ordinary statements. Iceberg 1.12 builds a commit from its handle's latest load: the parent, the folder, the summary and the manifests' headers.
Of the answer that opened the handle there remain its token, its settings for the bucket, which never reach the catalog, and its manifests' codec, which has no room for a version. Nothing tells when a job began.
So an `INSERT` and then an overwrite send what an `INSERT` during the overwrite does, through one handle. To refuse both would refuse every overwrite or `TRUNCATE` that follows an `INSERT` in a session with Spark's defaults.
