# Shared searches, beacons, opened tables, old rows' keys and paths

A model that wrote none of these five fixes tried them for about 15 minutes, by scripts that ran side by side. That is half of the usual time.
It was an optimised build of "Wait for the logs of the tables that a transaction has opened", on a busy machine. No data was lost, no answer was wrong, and nothing hung.

## What held

**Shared searches for forgotten verdicts.** One process read two lakes with the same names, through a gateway that refused its puts. Each lake had eight transactions whose tables had noted no verdict. Five were saved, and the lake's state had forgotten them.

- All 384 reads gave the model's rows: alone, beside a backup, in the backup, and beside a repair and a vacuum. Only the first half of them had to search.
- In two runs, readers were held in the middle of their searches while vacuums trimmed each lake log from about 366 segments to under 20. All 64 reads were right.
- In three runs, 25 segments of one lake log were deleted just after a search. Reads that needed them raised `CorruptError`. In two, `repair --give-up` followed, and new handles read the model's rows. A handle that was kept open across the repair, against the manual, went on raising `CorruptError`.

**A relay whose beacon cannot be read.** Gets of the beacon were throttled, denied, held or answered with junk, in one run each. The writer, the reader and the subscriber always left the relay, and no row was lost or doubled.

| The relay | Its beacon | A write | A read | A subscriber |
|---|---|---|---|---|
| Killed | Was never asked for | 0.2 to 0.5 s | 0.2 to 0.6 s | 0.3 to 0.6 s |
| Frozen | Could be read | 1.0 s | 0.8 s | 1.7 s |
| Frozen | Could not be read | 10 s | 5.3 s | 10 s |

**Tables that a transaction has opened.** All 48 transactions went through whose second table was never used. That table was left alone, dropped, replaced, made again, renamed, damaged, short of a segment or deleted whole. They were plain, serializable or yielding, with and without a write.
A reader that may not write, and one whose second table took 2.5 s a request, each saw one snapshot. A transaction in a backup read both its tables.
If the bucket denies or throttles a table that was opened, the first read of any other now fails, as the fix intends. A table that the handle had only used before delayed it by two seconds.

**The check of old rows' keys, and `verify`.**

- `verify` passed 11 golden lakes as they are, and after an upgrade, a compaction, a restore and a backup.
- It passed at each step of 52 random histories, whose rows were a plain model's. Each adopted a Delta table five times as its deletion vectors grew and shrank. Deletes, upserts, compactions, restores, overwrites, replaces, undrops, backups and repairs followed. Four ended early, as the script deleted a segment from the middle of a log, which `repair` rightly refused.
- Spark's connector ran an `UPDATE`, a `DELETE` and a `MERGE` on nine kinds of key, and none was refused. They included UUIDs, decimals, times, bytes and pairs. Each table had doubled keys and a renamed key, and three had a widened one. A key with nanoseconds fails the job, as [the manual says](../../docs/spark.md).

**Paths in SQL.** Of 249 queries, 187 gave DuckDB's rows, both directly and through a view. The build before the fix managed 153. DuckDB cannot parse one, and we refuse the other 61.
Only one refusal is of a query that was answered rightly before, and it is meant: a view that unnests a struct.

## Found

All of these are refusals, and the earlier build has them too.

- **`adopt` refuses the very folder that `allow_imports` names,** in a folder or in a bucket. Naming its parent works. From reading, the source is checked without its last slash, and the allowed prefix has one.
  So the first refusal in `test_a_log_cannot_lead_to_a_file_that_the_handle_may_not_read` comes for that reason, and shows nothing. The guard itself held against a link and against `..` when a parent was allowed.
- SQL refuses a field of the outer row's struct in a subquery, `list[1].field`, `(struct).field`, `struct.*`, and an alias with fewer names than its table has columns. It also refuses the bare `id` of `eu.t JOIN us.t USING (id)`.

## Not tried

- Searches that a relay shares among its readers, and a beacon that fails under load.
- Spark's edits on tables with a key index, or with imported or adopted files. Imports and resolves met `verify` only in the golden lakes.
- "Refuse a view whose subquery's bare name has passed to or from the outer query", which is later than this build.
