# Spark's overwrite erased appends that it never read

**Open.** Only for an overwrite by Spark that writes no rows, while another thread of the same Spark loads the table. If that load shows an append that the job missed, and comes before the job's commit, the append is erased.
The catalog gets the same requests as for a query, an append and then a `TRUNCATE`, which must take the row. To refuse both would refuse every `TRUNCATE` beside steady appends. A catalog name for each thread should avoid it, as each is then a client of its own.
`test_an_append_survives_an_overwrite_of_sparks_that_writes_no_rows[2]` shows it with hand-made requests, and is expected to fail.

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
