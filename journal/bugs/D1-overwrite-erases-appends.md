# Spark's overwrite erased appends that it never read

**Open.** Only for an overwrite by Spark that writes no rows, while another thread of the same Spark uses the table, and only if Spark is not set up as `examples/spark-submit` does: with a token and no cache.
With no token, an append that the other thread's load showed is erased if a further commit comes before the job's. With the cache, one is erased if the other thread's commit or stream has moved the handle that they share past it.
`test_an_append_that_another_thread_of_sparks_saw_survives_beside_later_ones[False]` is expected to fail.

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
For a client with no token, a handle that loads again is given another folder for its manifests. It ignores that answer if it had the version already. So a commit from that folder, of a version that another load showed too, is refused with a 400 if it would take newer rows.

**Test.** `check_threads` in `test_spark_races.py`, with two threads of a real Spark. It also has `TRUNCATE` pass after a query, and beside steady appends.

**Cost.** The answer holds the token that the request bore. A handle's later loads edit two notes, side by side. A commit of Spark's that adds no file is refused if another thread opened the table, after an append, while it ran.

**No fix is possible** for the rest, short of refusing ordinary statements. Iceberg 1.12 builds such a commit from the load that it makes just before, whichever handle it is: the parent, the folder, the summary and the manifests' headers.
Of the answer that opened the handle there remain its token, its settings for the bucket, which never reach the catalog, and its manifests' codec, which has no room for a version. Headers, the prefix and connections belong to the whole client. A client that began with no token ignores a table's.
So a query, an append, and a `TRUNCATE` that a second append overtakes send what the lost case sends, and must take the first append. With the cache, an `INSERT` and then a `TRUNCATE` send what an `INSERT` during the overwrite does, through one handle. A real Spark lost both that row and a native one so; with no cache, the same overwrite was refused.
To refuse both would refuse `TRUNCATE`, and the delete of old files, in any session that had used the table before.
