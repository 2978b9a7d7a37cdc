# Spark's overwrite erased appends that it never read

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
A client with no token has no such handles, and is refused.

**Test.** `check_threads` in `test_spark_races.py`, with two threads of a real Spark. It also has `TRUNCATE` pass after a query, and beside steady appends.

**Cost.** The answer holds the token that the request bore. A handle's later loads edit two notes, side by side. A commit of Spark's that adds no file is refused if another thread opened the table, after an append, while it ran.

## A handle that threads share

**Showed.** With Spark's defaults, `INSERT OVERWRITE t SELECT DISTINCT ... FROM t` had read the table when a native append came, and then an `INSERT` by another thread. The append was erased, whether the job wrote rows or none. In its place a delete was undone, and an upsert.
A `MERGE`, and an `INSERT` of the keys that were missing, [doubled a key](A9-two-upserts-of-a-new-key.md). A query also missed commits that were acknowledged since its table was cached.

**Cause.** The threads share a cached handle, which any commit of theirs moves on. A job asks it for a folder only when its last stage begins. So the folder named a version that the job had never read.

**Fix.** Spark is refused as it connects, unless it has a token and says that its cache is off. The error prints the settings (`crates/iceberg/src/settings.rs`). [The design](../engine-refusals.md) says how Trino is spared.

**Test.** `check_settings` with a real Spark, and `test_iceberg_clients.py`.

**Cost.** Every Java client but Trino needs three settings. The catalog has to believe the header.

**Tried.** The first fix assumed that a job had read any version since its handle was opened, and refused it once if that could matter. It refused sound statements, left reads stale, and still let an overwrite undo its own Spark's writes.
Nothing tells when a job began, so an `INSERT` and then an overwrite send what an `INSERT` during the overwrite does.
