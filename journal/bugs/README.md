# Bugs

One file for each: how it showed, its cause, its fix, its test and its cost. Those with an id were found by outside checks of `9bf93ca`.
One that is marked open may be so only in part, and its file says which.

## Lost data

- D1: [Spark's overwrite erased appends that it never read](D1-overwrite-erases-appends.md)
- D2: [Spark read timestamps in seconds or milliseconds as 1970](D2-timestamps-read-as-1970.md)
- D3: [DuckDB deleted files that were committed](D3-engine-deletes-its-files.md)
- D4: [A commit is saved that nobody can read](D4-unreadable-commits.md)
- D5: [A gateway's empty 404 passed for a missing key](D5-empty-404.md)
- D6: [A lake in a folder went on in an empty mount point](D6-empty-mount-point.md)
- D7: [A SQL write reads its tables at different moments, and deletes valid rows](D7-write-from-two-moments.md)
- D8: [`since=` misses an appended or imported key](D8-since-misses-appends.md)
- D9: [A computed NaN was less than every number, so `x < 0` deleted it](D9-computed-nan.md)
- D10: [`(a, b) < (1, 10)` was true of nulls, and deleted them](D10-tuples-with-nulls.md)
- D11: [A condition that names no column was moved below a total, and a merge emptied the table](D11-condition-below-a-total.md)
- D12: [Text that is not UTF-8 was saved, and then nothing could read the table](D12-text-that-is-not-utf8.md)
- D13: [An engine's null in a required nested column made the table unreadable](D13-null-in-a-nested-column.md)
- D14: [Retention, grace and pins ended early after a pause or under a slow store](D14-lifetimes-end-early.md)
- D15: [A redirect to an error page passed for a saved put](D15-redirected-put.md)
- D16: [A sweep deleted a file that an engine had committed](D16-sweep-takes-an-engines-file.md)
- D17: [A commit that one catalog refused was saved by another](D17-frozen-catalog.md)
- D18: [After a widening was restored, Spark's delete dropped whole files](D18-bounds-after-a-restored-widening.md)
- D19: [PyIceberg misread imported 96-bit times, and its rewrite stored the misreading](D19-96-bit-times.md)
- D20: [An engine's delete took a row that a restore had brought back](D20-delete-past-a-restore.md)
- D21: [A stale engine's append stored null in a column whose name was reused](D21-reused-column-name.md)
- D22: [A quote that was never closed made one row of the rest of a CSV file](D22-unclosed-quote.md)
- D23: [Founders that came back empty started a second, empty store](D23-a-second-empty-store.md)
- D24: [A late message let an old disk lead, and saved writes were gone](D24-late-pre-vote.md)
- D25: [S3 calls that the store lacks emptied or deleted the object](D25-operations-that-the-store-lacks.md)
- D26: [A copy of a cluster's folder ran on the original's data](D26-copy-of-a-clusters-folder.md)
- D27: [One flipped bit in a log emptied the store](D27-damaged-log-cut-in-silence.md)
- D28: [Two lost segments passed for the end of the log, and vacuum deleted the later commits' files](D28-lost-segments.md)
- D29: [A backup whose key index was ahead of its log missed rows, and then killed the wrong ones](D29-index-of-another-log.md)
- D30: [`restore` and `commit` took files from a copy of the lake, and the table could not be read](D30-files-of-a-copy.md)
- D31: [A correlated subquery lost its `HAVING`, so a delete took too much](D31-correlated-having.md)
- D32: [A Spark stream that was replayed after a restore was told "saved", and nothing was](D32-stream-after-a-restore.md)
- D33: [`CREATE TABLE AS` lost its files after a day, whatever grace it asked for](D33-create-table-as.md)
- D33: [An engine's files were deleted within their grace](D33-engines-uploads-go-early.md)
- D34: [A purge deleted files that another table had imported from its folder](D34-import-from-a-tables-folder.md)
- D35: [The test of put-if-absent took a 409 for proof](D35-409-is-no-proof.md)
- D36: [In a folder, one vacuum under a fast clock expired history and pins](D36-fast-clock-in-a-folder.md)
- N1: [A UUID column never matched its text](N1-uuid-never-matched-its-text.md)
- N5: [On MinIO, a writer could overwrite a saved commit](N5-minio-skips-put-if-absent.md)

## Wrong answers

- A1: [`VALUES` inside an insert's query took the table's types, so 7.5 was saved as 7](A1-values-within-an-insert.md)
- A2: [A script raises "nothing was saved" after saving a statement](A2-script-errors.md)
- A3: [Python runs only a script's last query](A3-earlier-queries.md)
- A4: [A snapshot held half of a transaction if one of its tables was new](A4-half-a-transaction-in-a-new-table.md)
- A5: [A DuckDB transaction saw half of a transaction](A5-duckdb-saw-half-a-transaction.md)
- A6: [A read at a past time changed when a stalled commit landed](A6-past-time-changes.md)
- A7: [A delete that names a key is saved over an upsert that it missed](A7-keys-spelt-otherwise.md)
- A8: [`since=` misses an overwrite once the transaction has read](A8-since-after-a-read.md)
- A9: [Two engines' upserts of one new key were both saved](A9-two-upserts-of-a-new-key.md)
- A10: [Snapshot properties were accepted and dropped](A10-snapshot-properties.md)
- A11: [`verify` passed a backup that lacked a table, or the lake's log](A11-verify-missed-a-whole-log.md)
- A12: [`verify` passed over dropped tables, a dead writer's transaction, a lost floor, lost segments and imported rows](A12-verify-passed-over-things.md)
- A13: [An imported file that was rewritten at the same length changed the past](A13-rewritten-import.md)
- A14: [An import that could not list above its folder revived another table's rows](A14-import-that-cannot-look-above.md)
- A15: [A reply that was no listing ended an import early, with success](A15-no-listing.md)
- A16: [`create --from` merged long ids, and dropped digits and leading zeros](A16-guessed-types-lost-digits.md)
- A17: [The command's `append` changed times, decimals and floats that did not fit](A17-text-cut-to-fit.md)
- A18: [Times were cut by a pandas column's first value, and by import](A18-times-cut-on-the-way-in.md)
- A19: [SQL read `1_000` as 1, stored `00456` as `'456'`, and stored infinity for a finite number](A19-numbers-changed-by-sql.md)
- A20: [The average of durations wrapped around](A20-average-of-durations.md)
- A21: [One NaN or outlier spoilt every later moving sum, average or deviation](A21-moving-aggregates.md)
- A22: [`RANGE 6 PRECEDING` on dates meant six months](A22-range-of-days.md)
- A23: [`ROLLUP` over a grouped subquery doubled rows and had no subtotals](A23-rollup-subtotals.md)
- A24: [A set operation miscounted after `DISTINCT ON`](A24-distinct-on-and-set-operations.md)
- A25: [A full join's shared column depended on a table's name](A25-shared-column.md)
- A26: [A named subquery had other rows at each use, and `random() BETWEEN` drew twice](A26-named-subqueries.md)
- A27: [`extract` gave null, `to_timestamp` gave 2262, and `= ANY` forgot nulls](A27-extract-to-timestamp-any.md)
- A28: [Clauses were parsed and ignored](A28-ignored-clauses.md)
- A29: [A lazy Polars frame had no rows when no column was read](A29-lazy-polars-height.md)
- A30: [A serializable transaction does not count a query that is fetched late](A30-late-queries.md)
- A31: [Staged rows are committed twice by a transaction that changes them](A31-staged-rows-twice.md)
- A32: [One handle and one past time gave two tables' rows, after a swap was undone](A32-swap-undone.md)
- A33: [Engines misread widened `uint32` columns, and lists in two levels](A33-files-in-other-forms.md)
- A34: [DuckDB showed a dropped column's values under a name that differs only in case](A34-names-that-differ-in-case.md)
- A35: [Spark's `min` and `max` of a fixed binary column gave values that no row has](A35-shortened-bounds.md)
- A36: [A new column's default was accepted and dropped](A36-column-default.md)
- A37: [The command said "not saved" after saving, and exported infinity as null](A37-exit-code-and-infinity.md)
- A38: [Two addresses were one lake, and two spellings of one address were two](A38-spellings-of-an-address.md)
- A39: [A streamed body that stopped short replaced the object](A39-streamed-body-cut-short.md)
- A40: [Filters through Spark and DuckDB's Iceberg reader missed NaN and -0.0](A40-nan-through-engines.md)
- A40: [Filters through `to_duckdb` missed NaN and -0.0](A40-nan-through-to-duckdb.md)
- A41: [Spark's changelog repeated an earlier delete, and a stream from a time gave earlier appends](A41-changelog-and-streams-from-a-time.md)
- A42: [While the store was ahead, a read at the present time missed saved commits](A42-present-misses-commits.md)
- A43: [An overwrite with a spent reader emptied the table](A43-spent-reader.md)

## Security

- S1: [One unsigned POST filled a store node's memory](S1-unsigned-form.md)
- S2: [A stranger's silent connections stopped a store node](S2-silent-peers.md)
- S3: [A node's debug log signed requests for its reader](S3-signatures-in-the-log.md)
- S4: [The documented erasure left the row, if the maintainer was rewriting its file](S4-erasure-beside-the-maintainer.md)
- S5: [Erased rows stayed: in a dropped table, behind an unfinished pin, after the grace was raised, and in a killed sort's files](S5-erased-rows-stayed.md)
- S6: [By default any reader opened whatever address a writer had "imported", local paths too](S6-readers-opened-any-import.md)
- S7: [A file or key set named under a clock far ahead outlived the bound on erasure](S7-named-far-ahead.md)
- N10: [Deleted rows and dropped columns could stay in the bucket for ever](N10-deleted-values-stay.md)
- N8: [Any user of the machine could drop a table through the catalog](N8-other-users-of-the-machine.md)
- N9: [Keys in `storage_options` went out with the environment's session token](N9-credentials-from-two-sources.md)

## Crashes and hangs

- H1: [One damaged disk and a restart stopped the store for good](H1-one-damaged-disk.md)
- H2: [A transaction hung if a write's generator read the same table](H2-write-fed-by-its-own-table.md)
- H3: [`apply` hung if its generator wrote, and other threads' writes with it](H3-apply-fed-by-a-writer.md)
- H4: [A full compaction never ended beside a stream of deletes](H4-full-compaction-never-ends.md)
- H5: [Under 300 upserts a second, most reads never ended](H5-reads-under-upserts.md)
- H6: [In an outage, N threads on one handle waited N timeouts](H6-threads-time-out-in-turn.md)
- H7: [On a slow link large reads and writes failed, whatever the timeout](H7-slow-link.md)
- H8: [One vacuum under a fast clock shut a folder's tables until that date](H8-fence-ahead.md)
- H9: [Once a 32-bit key was indexed, lookups called a sound file corrupt](H9-32-bit-keys.md)
- H10: [A large `LIMIT` on two rows aborts the process](H10-large-limit.md)
- H10: [A function could make a value that ended the process](H10-text-multiplied-by-text.md)
- H11: [A sort or a merge that outgrows memory aborts or panics](H11-more-than-memory.md)
- H12: [Ctrl-C does not stop a slow query that DuckDB pulls, if the program has its own handler](H12-own-handler-and-duckdb.md) **Open**
- H12: [After Ctrl-C a join runs on, and a stream that another library pulls does not stop](H12-work-runs-on-after-ctrl-c.md)
- H13: [Planning doubles with each step of a short statement](H13-planning-doubles.md)
- H14: [A delete by a subquery and a list takes gigabytes](H14-claims-without-bound.md)
- H14: [A small file of long repeated text is read into gigabytes](H14-long-repeated-text.md)
- H14: [A short `ledgerline.replaces` could fill the catalog's memory](H14-range-of-an-overwrite.md)
- H14: [A compaction that sorts many partitions takes 512 MiB for each](H14-sort-of-many-partitions.md)
- H15: [A sorted table with long rows could not be compacted](H15-sorting-long-rows.md)
- H16: [A forked child hung](H16-forked-child-hangs.md)
- H17: [Deep types, names and Parquet schemas overflow the stack, and damaged Arrow files panic the command](H17-deep-types-and-schemas.md)
- H18: [A program aborted at its end if a daemon thread was writing](H18-daemon-thread-at-exit.md)
- H19: [Deletes freed nothing on a full disk](H19-deletes-on-a-full-disk.md) **Open**
- N11: [A write from a signal handler hung for ever](N11-write-from-a-signal-handler.md)
- N12: [Without the right to delete, a lake's first `create_table` took 97 s](N12-refusal-inside-a-batch-delete.md)

## Other broken promises

- B1: [`changes` called a sound lake corrupt when its versions had expired](B1-expired-changes.md)
- B2: [The retained past could not be read after 1,024 renames](B2-many-renames.md)
- B3: [A reader with a fast clock was told that a pin in force had lapsed](B3-pin-and-fast-reader.md)
- B4: [With only short-lived writers, opening a table read its whole log](B4-short-lived-writers.md)
- B5: [One damaged table stopped the purge of others, and could not be dropped](B5-damaged-table.md)
- B6: [A saved batch that is sent again is called a conflict](B6-saved-batch-called-conflict.md)
- B7: [Ctrl-C in a write left no id to resolve](B7-ctrl-c-leaves-no-id.md)
- B8: [An emptied table cannot be restored to a version of over 800,000 files](B8-restore-of-many-files.md)
- B9: [Fifty slow, empty pages of a listing failed a vacuum](B9-empty-pages.md)
- B10: [A lake's first table needed the right to delete, and `settings()` failed for the longest retention](B10-first-table-and-longest-retention.md)
- B11: [Between processes, a snapshot may hold a write without one that came just before it](B11-order-between-processes.md)

## Weak checks

- T1: [A test of the GIL failed now and then](T1-unsteady-gil-test.md)
- T2: [CI dealt no wrong clock, and did not say so](T2-no-wrong-clock-in-ci.md)
- T3: [The check called saved writes lost when its own notes fell behind](T3-auditor-fell-behind.md)
- T4: [The check never read or deleted by key, and excused too much](T4-no-changes-by-key.md)
- T5: [The simulation excused wrong clocks and pauses](T5-simulation-excused-clocks.md)
- T6: [A test demanded that `verify` be silent, and the mutant of the summary had been made coarser](T6-weak-checks-of-cleanup.md)

## Found along the way

- [An engine's append was refused for a key that was there all along](append-refused-for-an-old-key.md)
- [An engine's append is refused if another write brought one of its keys meanwhile](append-refused-for-a-new-key.md)
- [`regexp_like(path, '\\')` deleted the wrong rows, and `regexp_replace` dropped `$5`](backslash-and-dollar-in-regular-expressions.md)
- [A store node with a bad sector restarted for ever, and was not repaired](bad-sector-never-repaired.md)
- [A writer that had been held up hid the loss of a log's last segment](bookmark-of-a-slow-writer.md)
- [A bookmark that was put back hid the loss of a log's last segments](bookmark-put-back.md)
- [The segment that a refused writer left in a lost place passed for the lost one](segment-in-a-lost-place.md)
- [A lost verdict passed for none, and a refused one for the true one](verdict-in-a-lost-place.md)
- [Engines were shown another version's files, in a backup whose cache was ahead of its log](cache-ahead-of-its-log.md)
- [`changes` called a sound file corrupt after a column was widened, dropped and restored](changes-across-a-restored-column.md)
- [CSV made a null of an empty text, and lost rows of one column](csv-empty-text-and-null.md)
- [A full compaction ended well and left a row that was deleted by key](erasure-that-could-not-resolve.md)
- [`changes` told nothing of the values that a restore brought back](changes-missed-a-restored-column.md)
- [A copy that went by whole rows doubled them, over a drop of a column and its restore](changes-doubled-restored-rows.md)
- [A restore undid the erasure of a row that it left deleted](restore-undid-an-erasure.md)
- [A restore said that it had added and removed no rows](restore-counted-no-rows.md)
- [A restore that copied undid the writes that raced it](restore-undid-racing-writes.md)
- [A stream's batch that outlived a racing restore was saved twice](batch-that-outlived-a-restore.md)
- [A batch that was saved again was doubled by a racing restore](replayed-batch-raced-a-restore.md)
- [A restore during a stream's replay left earlier batches refused for good](restore-during-a-replay.md)
- [A restore that copied was refused for a reused name, and when it was repeated](copying-restore-refused.md)
- [A named writer's repeat of a restore was told that its target had expired](repeated-restore-expired.md)
- [A writer that was shut out did not get its last batch's commit once that had expired](shut-out-and-expired.md)
- [A maintainer went on merging new files after `auto-compact` was turned off](merges-after-auto-compact-off.md)
- [The maintainer's `/health` said 200 for up to a minute of an outage](maintainer-well-in-an-outage.md)
- [A heavy plan was refused after 30 s, however long its `timeout`](plan-ignored-a-long-timeout.md)
- [A cast beside a constant was compared by another value than it gives](casts-moved-to-a-constant.md)
- [`ifnull(NULL, NULL)` and `nullif(NULL, NULL)` were refused where a number is wanted](calls-on-bare-nulls.md)
- [The check failed when an engine loaded a pin that had just lapsed](check-took-a-lapsed-pin-for-a-bad-request.md)
- [`\d`, `\w`, `\<` and `[a&&b]` matched other text than in DuckDB](classes-in-regular-expressions.md)
- [An upload in parts failed with "no such upload", though its object was saved](completed-upload-called-unknown.md)
- [An old copy of a lake stood in for the volume that had hidden it](copy-under-a-volume.md)
- [Ctrl-C could give the id of an earlier try, or say that an `unpin` had done nothing](ctrl-c-gave-a-withdrawn-id.md)
- [Ctrl-C just after a commit gave no id, and a source's own commit could pass for the write's](ctrl-c-round-the-wait.md)
- [A program could abort at its end if a daemon thread was inside a pyarrow reader](daemon-thread-in-a-pyarrow-reader.md)
- [A flipped bit in the older part of a store node's log went unnoticed](damage-to-a-rewritten-log.md)
- [A damaged disk beside an old one lost saved writes, where the shard used to stop](damaged-disk-beside-an-old-one.md)
- [A deeply nested `coalesce` failed in a fallback that it did not need](deep-coalesce-computes-its-fallback.md)
- [`SELECT DISTINCT upper(s) ... ORDER BY upper(s)` was refused, and some sorts went by the wrong column](distinct-sorted-by-an-expression.md)
- [A gateway's empty page passed for a saved put](empty-page-for-a-saved-put.md)
- [A gateway's 416 passed for an empty object](stray-416.md)
- [DuckDB says that a table does not exist, if asked for a recent time](duckdb-at-a-recent-time.md)
- [DuckDB finds no table in the second of two namespaces whose names differ only in case](duckdb-misses-a-namespace.md)
- [A DuckDB transaction that creates a table is saved table by table](duckdb-splits-a-transaction.md)
- [DuckDB could see half of a transaction of its own millisecond](duckdb-and-its-own-millisecond.md)
- [DuckDB doubled a key of a transaction that it had stopped short of](duckdb-judged-by-its-load.md)
- [DuckDB missed a transaction that was dated ahead, and Spark could not write to such a table](engines-and-dates-ahead.md)
- [In a folder lake, nobody synced an engine's files](engines-files-are-not-synced.md)
- [`'\xFF'` was stored in a column of bytes as four bytes](escapes-in-bytes.md)
- [An export printed an error in place of a time, and succeeded](export-printed-errors-as-values.md)
- [A folder's failed sync was tried again and then believed](failed-sync-of-a-folder.md)
- [A store's replica that fell far behind with its merges could not be opened again](flushes-outran-merges.md)
- [SQL cut a fraction or a time when it stored it, so `SET kg = kg * 1.19` saved 11 for 11.9](fractions-cut-when-stored.md)
- [`ln(kg) > 3` held for a negative `kg`, and a statistic that overflowed was a number](functions-outside-their-domain.md)
- [An import of very long texts ended a process whose memory is limited](gaps-in-the-heap.md)
- [Half a copy of a shard kept its space until the node restarted](half-a-copy-kept-its-space.md)
- [Sources that had never been read were refused as spent](fresh-sources-called-spent.md)
- [Cleanup overwrote a file that was imported from the lake's inbox](import-from-the-inbox.md)
- [Cleanup took imported files that lay among a lake's own objects](imports-among-a-lakes-objects.md)
- [A long imported file that was damaged gave wrong rows](damaged-long-import.md)
- [Checking an import's parts took gigabytes of memory, and room from its commit](parts-of-large-imports.md)
- [A very large import could not create its table through a relay](import-that-creates-by-relay.md)
- [In a folder, a lookup that failed passed for one that found nothing](failed-lookups-in-a-folder.md)
- [A paused cleaner went by what it had read before its pause](paused-cleaner-and-an-old-reading.md)
- [`x IN (VALUES (7), (9))` was refused with a planner's error](in-a-list-of-values.md)
- [An overwrite doubled a row, if the note of its load was put back](late-note-of-a-load.md)
- [`DISTINCT` or `GROUP BY` under `LATERAL` gave a group several times](lateral-groups-repeated.md)
- [Lists that were joined to null, cast to text, or held intervals gave wrong answers](lists-joined-spelt-and-searched.md)
- [A program never ended if a library's thread had called Ledgerline](library-thread-held-at-exit.md)
- [One failed read while a store node started erased saved writes](log-cut-at-a-failed-read.md)
- [In a folder, a writer went on with a table whose log had been taken away](log-taken-from-under-a-writer.md)
- [A wide statement planned for minutes, and Ctrl-C did not end the call](long-planning.md)
- [One flipped bit in a node's map could misdirect the whole cluster](map-without-a-checksum.md)
- [The `median` of minus infinity and a number was NaN](median-next-to-infinity.md)
- [DuckDB gave one member of a struct for another whose name differs only in case](members-that-differ-in-case.md)
- [A merge read nulls from the side that had no row](merge-read-the-absent-side.md)
- [After `JOIN ... USING (id)`, the bare name was refused or taken for another column](minus-before-a-shared-column.md)
- [`-INTERVAL '1 day 2 hours'` was minus 22 hours](minus-before-an-interval.md)
- [Small wrong answers of functions that the fuzzer did not call](more-small-faults-of-sql.md)
- [A null above a fixed list, or above a required struct, made the table unreadable](nested-under-a-null.md)
- [A null among a map's entries was stored as a pair of zeros](null-entry-of-a-map.md)
- [A float gained digits in a decimal column](float-in-a-decimal-column.md)
- [`flatten` made items of a null fixed list, and required parts and map keys were refused](required-and-fixed-parts.md)
- [A null list, a struct or a float that was sought found the wrong item or key](items-and-keys-that-are-sought.md)
- [Rules of SQL that did not reach into lists, structs and maps](rules-that-stopped-at-a-list.md)
- [A text file's time was read in its column's zone](text-files-in-the-columns-zone.md)
- [`nullif` gave its value in the type in which it was compared](nullif-lost-digits.md)
- [`array_has_any` matched a null with a null, and `array_sort` put nulls first](nulls-in-lists.md)
- [A lake that was meant for a bucket was written to a local folder](one-slash-made-a-folder.md)
- [In an outage, opening a table took twice its timeout](opening-timed-out-twice.md)
- [A signal's handler ran twice, or its exception was lost, while another library read a stream](own-handler-runs-twice.md)
- [A new lake in `/tmp` was refused after a sandbox had used the same path](private-tmp-taken-for-a-volume.md)
- [`as_of=pd.Timestamp.now()` raised a `TypeError` about `tz_convert`](pandas-timestamp-as-of.md)
- [A source that filled one array again for each part had its last part saved for all](buffer-filled-again.md)
- [The command's `restore` took rows from a table that it was not given](restore-of-another-table.md)
- [A spent iterator passed for no rows as a column, as staged rows, and in a retried transaction](spent-columns-and-retried-transactions.md)
- [A `map` over a queue is refused once it is staged while the queue is empty](empty-queue-taken-for-spent.md)
- [A malformed array raised a panic, ended the process, or had other memory saved](panic-at-a-malformed-dictionary.md)
- [A Polars series in a dict lost its nanoseconds](polars-series-lost-nanoseconds.md)
- [A pandas index named 0 was not saved](index-named-zero.md)
- [Members were lost if some were named by bytes and some by text](members-named-by-bytes.md)
- [`to_polars` gave another value for a very long duration](polars-overflowed-a-duration.md)
- [A null list of fixed size was refused by a column of lists whose items are required](null-list-of-fixed-size.md)
- [A reader that had failed then said that it had ended](failed-reader-said-it-had-ended.md)
- [The command lost the rows of a pipe, and succeeded](rows-lost-from-a-pipe.md)
- [A merge that inserts did not claim the keys whose rows it left alone](merge-left-a-key-unclaimed.md)
- [A column's name with a zero byte made a table that Python could not read](zero-byte-in-a-name.md)
- [A transaction gave one version for two tables that were opened by one name](two-tables-of-one-name.md)
- [A transaction deleted a row that its earlier write had passed over](passed-over-rows-taken-away.md)
- [PyIceberg's listings of what all snapshots hold raise](pyiceberg-cannot-list-all-snapshots.md)
- [PyIceberg's `inspect.entries()` raised](pyiceberg-could-not-list-entries.md)
- [PyIceberg reads a null list of structs as an empty list](pyiceberg-null-lists-of-structs.md)
- [PyIceberg's deletes take or leave the wrong rows beside a null](pyiceberg-nulls-in-filters.md)
- [Spark's `DELETE` by `<>` took the rows with a null](spark-deletes-nulls.md)
- [PyIceberg raises at a long number in a filter of a widened decimal](pyiceberg-widened-decimal.md)
- [Engines misread files from before a widening, or from before all of a struct's members](files-from-before-a-change-of-columns.md)
- [A rename that was undone shut engines out of a table with imported files](undone-rename-and-imports.md)
- [A program hung at its end if a library was reading ahead, and Ctrl-C did not stop DuckDB over `to_batches()`](read-ahead-at-exit.md)
- [`regr_avgx` of an infinity was NaN, and a constant correlated with anything](regression-mean-of-infinity.md)
- [`~` matched any part of a text, and `SIMILAR TO` took no regular expression](regular-expressions.md)
- [A named writer's saved batch was called invalid when it came again](repeat-that-cannot-be-made.md)
- [A named writer's saved transaction was called expired, or its files committed, when it came again](repeat-refused-by-its-other-table.md)
- [With disks nearly full, the store moved replicas to and fro without end](replicas-moved-to-and-fro.md)
- [`resolve` could not tell of a new, idle table's commits within their retention](resolve-on-an-empty-table.md)
- [A relay acknowledged commits that nobody could read, after a backup was put back](rolled-back-under-a-relay.md)
- [After Ctrl-C, `resolve` called a saved rename unsaved](saved-rename-called-unsaved.md)
- [Replicas of a second, empty store took the places of the real one's](second-store-mixed-with-the-first.md)
- [`WITH (RETENTION = '365d')` kept history for 62 days](settings-in-capitals.md)
- [The short run of `meddling` was now and then undecided](short-run-ended-before-its-keeper.md)
- [After a short write, a store of one node called itself unhealthy for good](short-write-called-rot.md)
- [Small wrong answers of SQL, each next to one that was fixed](small-faults-of-sql.md)
- [A snapshot could go back to before a commit that it had already read](snapshot-lost-a-verdict.md)
- [One misdated commit had snapshots of busy tables refused until its date came](snapshot-waited-for-a-wrong-date.md)
- [A store node went on telling a wrong time after its clock was set right](store-date-stayed-ahead.md)
- [`DISTINCT` of some `CASE`s raised "Internal error"](distinct-case-internal-error.md)
- [A correlated subquery took one column for another of the same name](subquery-columns-of-one-name.md)
- [A correlated subquery repeated the outer row, with a part of its total for each](subquery-repeated-the-outer-row.md)
- [`IN` lost a condition of its subquery, and `ANY` and a lateral join read the wrong table](subquery-conditions-misread.md)
- [A subquery that read a query two levels out took a nearer table of that name](subquery-two-levels-out.md)
- [A subquery was run twice, and drew or chose other rows the second time](subquery-ran-twice.md)
- [Two named subqueries of one name were taken for each other](two-named-subqueries-of-one-name.md)
- [A correlated subquery lost the total of its `ROLLUP`](subquery-lost-its-total.md)
- [A struct that was made after an outer join had null fields in unmatched rows](struct-field-below-an-outer-join.md)
- [Groups of a join were taken to have the key of one side](false-key-of-groups.md)
- [A running maximum, minimum or count was taken for sorted](running-extremes-taken-for-sorted.md)
- [A join of two sorted sides was taken to be sorted by both](join-taken-for-sorted.md)
- [A transaction's join read a table from before an acknowledged compaction or resolve](join-left-out-upkeep.md)
- [An upsert that kept old values was saved under a name that had been reused](kept-values-hid-a-reused-name.md)
- [A racing upsert erased the value that came with a new column](new-column-taken-for-kept.md)
- [A rank of groups was taken for their key](rank-taken-for-a-key.md)
- [A recursive `UNION` lost rows](recursive-union-lost-rows.md)
- [A sort key is taken for a column that is printed alike](sort-key-printed-alike.md)
- [`ORDER BY (2)` did not sort](sorted-by-a-place-in-brackets.md)
- [A value beside `unnest` was taken for the column that it reads](value-lost-beside-unnest.md)
- [`*` drops a column that a subquery's join shares](wildcard-drops-a-shared-column.md)
- [`ROLLUP` takes a shared column and its source for two keys](rollup-of-a-shared-column.md)
- [An import missed the files that a lagging listing hid](import-missed-unlisted-files.md)
- [`INSERT` doubled a primary key](insert-doubled-a-key.md)
- [A setting was stored as a property, and did nothing](settings-that-did-nothing.md)
- [`--as-of` found no table after a drop or a rename](as-of-after-a-drop.md)
- [History lost the count of a large delete](history-lost-a-count.md)
- [A file with semicolons became one column](csv-with-another-separator.md)
- [Some queries that DuckDB answers are refused](valid-queries-that-are-refused.md) **Open**
- [Groups could not be sorted by a value that has no name](sorted-by-a-value-with-no-name.md)
- [A subquery inside `VALUES` raised "Internal error"](subquery-in-values.md)
- [After 2099, SQL kept no summer time](summer-time-after-2099.md)
- [`to_timestamp` with a format dropped an hour or a zone](formatted-times.md)
- [A late transaction was told that a sound table is corrupt](swept-file-called-damage.md)
- [A statement of very many unions or rows ended a process whose memory is limited](text-too-long-to-parse.md)
- [SQL stored text with an offset in a `DATE` as its day in UTC](text-with-an-offset-in-a-date.md)
- [A Spark stream went on from its place in another table](stream-in-another-table.md)
- [A Spark stream that plans ahead started again if its place was forgotten](stream-that-plans-ahead-repeats.md)
- [A Spark stream with the trigger `availableNow` fails once its first snapshot is forgotten](stream-of-what-is-available.md)
- [A Spark stream that plans ahead hangs unless it has a limit](stream-that-plans-ahead-hangs.md)
- [DuckDB read and wrote the wrong one of two tables whose names differ only in case](tables-that-differ-in-case.md)
- [Ordinary changes of columns by an engine were refused](engines-changes-of-columns.md)
- [Spark could not read an imported file of pyarrow's that has booleans](imported-booleans.md)
- [`to_pandas` rounded long integers beside a null](to-pandas-rounded-long-integers.md)
- N12: [Spark with Iceberg before 1.10 could not read a lone `int64` key](N12-old-spark-and-delta-keys.md)
- N12: [Trino could not create a table](N12-trino-could-not-create-a-table.md)
- N13: [Kafka Connect's sink was refused only after it had moved past its records](N13-kafka-connect-skipped-records.md)
- [Trino's insert doubled a key that it had found free](trino-doubled-a-key.md)
- [Trino saved values in the wrong columns](trino-wrote-by-position.md)
- [Spark's write from the same table put values in other columns](spark-read-columns-in-another-order.md)
- [Trino could not insert into an altered table, and a move of columns stopped a Spark sink](refusals-after-a-change-of-columns.md)
- [Trino read one column for another whose name differed only in case](trino-and-names-in-another-case.md)
- [PyIceberg's incremental read misjudged appends from before a widening](incremental-read-across-a-widening.md)
- [Spark's `TRUNCATE` reported success, and left rows that were older than it](truncate-from-a-cached-table.md)
- [A tuple was refused unless it began with a name or a plain literal](tuple-that-begins-with-an-expression.md)
- [The store obeyed a garbled list of deletes, and a put with no length emptied its object](unchecked-deletes-and-lengths.md)
- [In a folder, a vacuum that ran only after restarts never did anything](vacuum-after-every-restart.md)
- [A PyIceberg append that had lost a key took minutes to fail](vain-retries-of-an-append.md)
- [A loss of power could leave the store without files that it had synced](value-files-names-not-synced.md)
- N2: [An upsert erased the columns that it left out](N2-upsert-erases-columns.md)
- [Some of NumPy's and Polars' values were stored as others](values-misread-on-their-way-to-arrow.md)
- [Vacuum passed over a table whose log was lost, and trimmed the verdicts that it might need](verdicts-of-a-lost-log.md)
- [`verify` passed a damaged witness or bookmark](verify-passed-a-damaged-witness.md)
- [A data file or a set that was overwritten by another was read, and passed `verify`](object-in-the-place-of-another.md)
- [A summary of segments that were gone hid later commits](summary-of-lost-segments.md)
- [Transactions read old versions once the lake log had lost its last verdicts](lost-verdicts-hid-commits.md)
- [A pin of a lost version gave the rows of the next with its number](pin-of-a-lost-version.md)
- [A first snapshot of many quiet tables can swamp a slow gateway](many-quiet-tables-swamp-a-gateway.md)
- [The command could crash as it ended](command-crashed-at-exit.md)
- [Commits collapse under heavy load, and three tests hid it behind one seed](collapse-under-load.md)
- [A leader whose clock stood still wrote no more boards, and could not close](board-under-a-still-clock.md)

## Found in `7a2b1bb6`

- [A fast clock put a transaction's value in another column](a-clock-chose-a-transactions-columns.md)
- [A null under a reused name erased the renamed column](a-null-under-a-reused-name.md)
- [A statement did not start again after a change of columns](a-statement-overtaken-by-columns.md)
- [A worker that only staged never recovered from a reused name](a-worker-that-only-stages.md)
- [`apply` dropped a key's earlier partial rows, and revived deleted values](apply-dropped-earlier-rows.md)
- [A backup copied damaged rows, and kept them after the lake was mended](backup-copied-damage.md)
- [A backup copied and cleaned tables with unknown features](backup-ignored-unknown-features.md)
- [A backup reported success without imported and adopted rows](backup-lacked-outside-files.md)
- [A backup reported success without a lost segment or log](backup-passed-over-lost-logs.md)
- [A clone overwrote its original's backup](clone-overwrote-a-backup.md)
- [Dropping a damaged table shut its sound backup](damaged-drop-shut-its-backup.md)
- [Damage to an output let a vacuum expire its subscriber's unread versions](damaged-output-ended-a-hold.md)
- [A delete took its keys from the key's old name](keys-by-an-old-name.md)
- [A later part of a frame changed the values of earlier ones](later-part-changed-a-frame.md)
- [A write with merge_schema lost a null or a value in a race](merge-schema-beside-other-changes.md)
- [A NaN within a list of a pandas frame was stored as null](nan-in-a-list-became-null.md)
- [The index of ids in a pandas file was stored as nulls](pandas-index-in-no-column.md)
- [A paused copier erased a live table](paused-copier-erased-a-live-table.md)
- [After a repair, a named subscriber skipped new commits](place-skipped-commits-after-repair.md)
- [A subscription ended normally with commits missing, once its table was purged](purge-ended-a-subscription-early.md)
- [The purge of an output lost a subscriber's place](purge-lost-a-place.md)
- [Reading a backup could end it, or give a past that later changed](reads-of-a-backup.md)
- [Whoever could read the list of relays got every table's rows](relay-gave-rows-to-outsiders.md)
- [A named writer's repeat moved a subscriber's place past rows that nobody saved](replay-moved-a-place.md)
- [A revoked writer committed for an hour, and a pass opened every table](revoked-writer-went-on.md)
- [An open writer rounded to a type that had been widened](rounding-after-a-widening.md)
- [A writer beside a relay never heard of new properties or dropped columns](settings-unheard-beside-a-relay.md)
- [Spark's `replace` ignored what the write had read](spark-blind-replace.md)
- [A write from Spark's cache undid other writes](spark-cached-frames.md)
- [Spark's options were ignored, so an overwrite took the whole table](spark-ignored-options.md)
- [Spark's overwrite of a range put a key in two rows](spark-range-overwrite-keys.md)
- [Spark's upsert stored nulls in the columns that it left out](spark-upsert-nulled-columns.md)
- [A delete from Spark's view of an old version emptied the table](spark-write-to-the-past.md)
- [Erased rows stayed in a backup that was taken over](staged-rows-outlived-a-takeover.md)
- [A transaction saw a line without its order, deleted it as an orphan, and committed](transaction-read-two-moments.md)
- [Two processes with one subscriber's name both saved a batch](twin-subscribers-both-saved.md)
- [A subscription ended at a drop that had been undone](undone-drop-ended-a-subscription.md)
- [A vacuum that was under way expired a place that had just been saved](vacuum-passed-a-new-place.md)
- [Write skew was saved in a table that had become serializable](write-skew-after-raising-isolation.md)
- [A cast of a JSON string to a number gave null](cast-of-a-json-string.md)
- [A dict's Series were paired by position, and a set in any order](columns-in-different-orders.md)
- [An empty list removed what was sought in it](empty-list-parameter.md)
- [A Python integer over 2^63 was refused for `uint64`](large-unsigned-integer.md)
- [A log that had just become busy took too many rounds to open](log-that-has-just-woken.md)
- [`-$n` was a decimal for a negative integer](negated-parameter.md)
- [A frame in parts rounded floats in maps and in some lists](nested-floats-in-parts.md)
- [`to_pandas` cut a nested time's nanoseconds](nested-time-cut-for-pandas.md)
- [A read at a past time changed, for the handle that began the lake](past-read-of-the-founder.md)
- [Just after an undrop, a table could not be pinned or compacted](pin-after-undrop.md)
- [A pin's name gave its old snapshot](pin-name-gave-old-snapshot.md)
- [Polars never matched a UUID with its text](polars-never-matched-a-uuid.md)
- [A released pin came back](released-pin-came-back.md)
- [A JSON row that gave a name twice kept its last value](repeated-json-name.md)
- [A transaction that changed one table and then showed another was saved on no snapshot](shown-after-a-write.md)
- [A handle renewed its credentials from another's profile](credentials-of-another-handle.md)
- [Empty keys in the options hid the environment's](empty-keys-in-options.md)
- [A console called itself unwell when the lake's log was damaged](health-of-a-damaged-lake.md)
- [`status` missed a maintainer that could delete nothing](status-missed-failing-vacuums.md)
- [`status` called a lake well whose tables could not be read](status-missed-tables.md)
- [A relay that could not write stalled every commit, and called itself healthy](relay-that-cannot-write.md)
- [Spark and Flink misread retentions and grace periods](engines-misread-spans.md)
- [`scan.after-version` dropped deletes](flink-after-version-dropped-deletes.md)
- [Flink saved a decimal that did not fit as null](flink-decimal-became-null.md)
- [Flink answered wrongly for a key that appends had doubled](flink-doubled-keys.md)
- [Flink passed over hints that it did not know](flink-ignored-hints.md)
- [Flink's refusal named a `sink.replay-from` that was refused too](flink-named-useless-replay.md)
- [Flink reordered a key's changes in three ways](flink-reordered-a-keys-changes.md)
- [Flink gave a keyed table a key's older append](flink-reordered-appends.md)
- [A failed `REPLACE TABLE` in Flink left the table empty](flink-replace-emptied-table.md)
- [A restore, or a name that passed to another column, stopped a Flink sink for good](flink-sink-stuck-after-restore.md)
- [A Flink source that was never behind could not resume](flink-source-expired-on-quiet-table.md)
- [Flink wiped unlisted columns when a source row was updated](flink-wiped-unlisted-columns.md)
- [Spark refused safe writes from a copy of their table](spark-copies-refused-too-much.md)
- [Spark's `count(DISTINCT 'x')` gave the number of rows](spark-distinct-count.md)
- [Spark's `DROP COLUMN a.b` dropped another column](spark-dotted-path.md)
- [Spark's lengths, defaults and `NOT NULL` were ignored](spark-ignored-declarations.md)
- [Spark's merge missed an upsert of a key that it only looked for](spark-keys-only-looked-for.md)
- [Spark's `MERGE WITH SCHEMA EVOLUTION` dropped new columns](spark-merge-dropped-columns.md)
- [A session's `onDuplicateKey` changed what a merge did](spark-merge-took-duplicate-setting.md)
- [Spark gave two reads of `changes` the range of the first](spark-options-of-second-read.md)
- [A table's `partitionOverwriteMode` was ignored](spark-overwrite-mode-property.md)
- [Spark read a pin that was named by digits as that version](spark-pin-named-by-digits.md)
- [A write from the RDD of a broadcast join undid other writes](spark-rdd-of-a-broadcast.md)
- [`skipChangeCommits` missed appends to an adopted table](spark-skipped-adoption.md)
- [A Spark stream of two tables saw half a transaction](spark-stream-half-transaction.md)
- [Spark's stream skipped inserts that had read their table](spark-stream-skipped-inserts.md)
- [Spark took a batch that a restore had undone for saved](spark-undone-batch.md)
- [A Spark job that upserted a key twice kept one row](spark-upsert-of-a-key-twice.md)
- [Spark saved write skew between serializable tables](spark-write-skew.md)
- [Widening a column to a list panicked](widening-to-a-list-panicked.md)
- [`apply` dropped the fields that an earlier row gave in an encoded struct](apply-dropped-encoded-structs.md)
- [`apply` refused partial structs that were valid one by one](apply-refused-partial-structs.md)
- [`apply` through an open handle revived a field that a null struct had cleared](apply-revived-a-cleared-field.md)
- [A backup of a backup claimed times that it lacked](backup-of-a-backup-claimed-later-times.md)
- [A backup neither refused nor named a dropped table's imported files](backup-passed-over-dropped-imports.md)
- [`Lake.backup` refused a path that began with `~`](backup-refused-a-tilde.md)
- [Connect ran with a consumer that commits by itself](connect-allowed-auto-commit.md)
- [Connect saved numbers that its converter had changed](connect-changed-json-numbers.md)
- [Connect ignored a required field's default](connect-ignored-defaults.md)
- [A reset of Connect's offsets replayed nothing](connect-reset-replayed-nothing.md)
- [Connect skipped the first records of a topic that was made again](connect-skipped-a-new-topic.md)
- [A tolerated bad record that came again stopped Connect](connect-stopped-at-a-tolerated-record.md)
- [Connect went by a table's old columns and its old name](connect-went-by-old-columns.md)
- [Connect wiped a struct's left-out fields, and refused a left-out required column](connect-wiped-left-out-fields.md)
- [Java refused sliced string views and dictionary vectors](java-refused-views-and-dictionaries.md)
- [In Java, a retry with the same reader saved no rows](java-retry-saved-no-rows.md)
- [A lake that was rolled back overwrote its backup](rolled-back-lake-overwrote-its-backup.md)
- [A round during a purge lost a subscriber's place](round-during-a-purge-lost-a-place.md)
- [A subscriber resumed from the stale copy of a damaged output](stopped-copy-held-a-stale-place.md)
- [A damaged table's copy in an old backup was refused at times that it had](stopped-copy-in-an-old-backup.md)
- [After a takeover, the copy of a damaged table showed half a transaction](stopped-copy-tore-a-transaction.md)
- [A running committer acknowledged commits on top of a lost segment](commits-on-a-lost-segment.md)
- [Beside a relay, a full compaction left a dropped column's values](compaction-beside-a-relay-skipped-files.md)
- [A fenced transaction with no writes saved one of its two places](fenced-transaction-saved-one-place.md)
- [Release 0.1.0 took newer tables for damaged, and destroyed them](first-release-destroyed-newer-tables.md)
- [Writers of 0.1.0 nulled the columns that were added beside them](first-release-nulled-added-columns.md)
- [A lost floor could not be put back from a backup](lost-floor-not-in-the-backup.md)
- [A merge that was not redone doubled a key](merges-that-were-not-redone.md)
- [Subscribing with a new name ended a backup](new-name-ended-a-backup.md)
- [An older relay saved a write without its premise](old-committers-dropped-premises.md)
- [The older of a key's two rows gave the kept values](older-row-gave-kept-values.md)
- [A partial upsert was refused for half a second after a name was reused](partial-upsert-kept-an-old-definition.md)
- [A purge lost a place whose first transaction had failed](purge-lost-a-place-that-had-no-offset.md)
- [A commit vanished with a segment whose relay had died](receipt-died-with-its-relay.md)
- [A refused first transaction blocked every later `done()`](refused-output-blocked-done.md)
- [`repair` deleted the wrong rows](repair-killed-the-wrong-rows.md)
- [`repair` left a drop torn](repair-left-a-drop-torn.md)
- [`repair` let a lake go on with half of a transaction](repair-left-half-a-transaction.md)
- [After `repair`, a name that had begun again repeated all its batches](repair-replayed-a-names-first-life.md)
- [`repair` of a sound lake revived an unsubscribed name](repair-revived-an-unsubscribed-name.md)
- [`repair` said nothing of a subscriber whose output had lost a batch](repair-was-silent-on-a-lost-batch.md)
- [A drop that `repair` had put back could not be undone](repaired-drop-could-not-be-undone.md)
- [A slow `unsubscribe` removed its successor's place](slow-unsubscribe-removed-a-successors-place.md)
- [A transaction yielded only in a table that refused it](yielding-only-where-refused.md)
- [Yielding in one table had a partial upsert of another refused](yielding-refused-a-partial-upsert.md)
- [`adopt` merged times with and without a zone](adopt-merged-local-times-and-instants.md)
- [`adopt` shifted early dates of Spark 2, and 96-bit times of Spark 3.0](adopt-shifted-dates-of-spark-2.md)
- [A folder that an earlier release had adopted could not catch up](adopted-folder-could-not-catch-up.md)
- [Catching up changed a Hive partition's values](catch-up-changed-partition-values.md)
- [`changes` called a sound file corrupt at a restore](changes-called-a-null-corrupt.md)
- [A column in two spellings became two half-empty columns](column-in-two-spellings.md)
- [Damage to an adopted file gave a row that was never written](damage-to-an-adopted-file.md)
- [Uncommitted and removed files of Databricks' Parquet folders were taken](databricks-uncommitted-files.md)
- [A Delta column was null in files that spell it with other accented capitals](delta-accented-capitals.md)
- [A Delta column's default for older rows became null](delta-default-became-null.md)
- [`--output x.parquet` wrote times in seconds as bare integers](exported-seconds.md)
- [A file's own values were replaced by its folder's](folder-replaced-a-files-values.md)
- [A migrated Iceberg file's own column won over its partition](iceberg-file-contradicted-its-partition.md)
- [`import` and the command shifted dates in Spark's legacy calendar](import-shifted-legacy-dates.md)
- [An import missed files if a listing lagged unevenly](import-trusted-one-keys-lag.md)
- [`changes(0)` said that a new table was dropped](new-table-seemed-dropped.md)
- [`restore` gave an adopted table nulls, or another column's values](restore-kept-a-later-name-mapping.md)
- [Transactional Hive tables brought back overwritten rows](transactional-hive-files-were-taken.md)
- [Closing a gap doubled or skipped a batch](gap-doubled-or-skipped-a-batch.md)
- [`repair` took a stopped copy for a table that had lost commits](repair-took-a-stopped-copy-for-a-loss.md)
- [A lake that was rolled back overwrote a backup of its backup](rolled-back-lake-overwrote-a-second-backup.md)
- [An open handle took a stopped copy for a live table](stopped-copy-passed-for-a-live-table.md)
- [A transaction yielded to half of another, if either had appended](yielded-to-half-a-transaction.md)
- [Connect skipped a new topic's first records when the table had no offsets](connect-kept-a-position-in-a-new-topic.md)
- [Connect missed some changed numbers, and refused some that were intact](connect-missed-changed-numbers.md)
- [Connect stopped when another writer deleted a row and put it back](connect-stopped-at-a-row-that-came-back.md)
- [Connect stopped while a name passed from one table to the next](connect-stopped-between-two-tables.md)
- [Flink took skipped rows out of an aggregate](flink-aggregates-retracted-skipped-rows.md)
- [Flink's check of decimals took the wrong casts](flink-decimal-check-took-wrong-casts.md)
- [A drained `REPLACE TABLE` lost rows](flink-drained-replace-lost-rows.md)
- [A Flink join kept rows that had stopped matching](flink-join-kept-unmatched-rows.md)
- [A mini-batch hid a delete from Flink's sink](flink-mini-batch-hid-deletes.md)
- [A resumed `REPLACE TABLE` lost rows](flink-resumed-replace-lost-rows.md)
- [A statement that commits first left the keys that it looked for unclaimed](spark-first-commit-claimed-too-little.md)
- [`insertInto` a temporary view dropped its options](spark-insert-into-a-view.md)
- [An insert that joined its own view was taken for a merge](spark-insert-taken-for-a-merge.md)
- [A merge on doubles claimed none of the keys that it looked for](spark-key-compared-with-a-double.md)
- [A delete by two subqueries was refused by an unrelated key](spark-key-from-two-subqueries.md)
- [`Trigger.Once` stopped after one limited batch](spark-once-stopped-early.md)
- [A write from the RDD of an empty scan undid other writes](spark-rdd-of-an-empty-scan.md)
- [A merge listed its keys from a source that had changed](spark-source-that-changed.md)
- [An upsert from a checkpoint brought back a dropped column](spark-upsert-revived-a-column.md)
- [An overtaken merge failed on a value that could not be a key](spark-value-that-is-no-key.md)
- [A Flink job's copy once stayed short after failovers](flink-copy-fell-short.md)
- [Off Linux, one fast clock expired a folder's history](a-folder-trusted-a-clock-with-no-witness.md)
- [A fresh copy of a lake was given its original's tables](a-fresh-copy-passed-for-its-original.md)
- [A transaction through a table that was just opened had a conflict with no race](a-newly-opened-table-had-old-columns.md)
- [A test waited for ever for a relay that had not started](a-test-lost-its-relays-port.md)
- [A lake on a network file system was not refused](network-file-systems.md)
- [A subscriber counted a restored column's values twice](a-subscriber-counted-a-restored-column-twice.md)
- [`status` forgot a dead server, and called a replaced one dead](status-forgot-and-revived-deaths.md)
- [A second store's log passed for the real one once the shard was back on another founder](second-store-kept-a-founder.md)
- [Bad sectors on one node made its keys unreadable through all nodes](store-bad-sectors.md)
- [A refused put kept its space for a day](store-refused-put-kept-space.md)
- [A new store node could not join nodes of 0.1.0](store-rolling-upgrade.md)
- [Two tests of the store failed on a busy machine](store-tests-on-a-busy-machine.md)
- [A write was dated before the serializable transaction that had read its table](a-write-was-dated-before-its-reader.md)
- [In a transaction, an old version could be of another table](an-old-version-was-of-another-table.md)
- [`adopt` and `import` took sources whose parts disagreed](sources-that-disagreed-with-themselves.md)
- [Three kinds of value changed on their way in or out](three-values-that-changed.md)
- [SQL and the command rounded for a column that had been widened](callers-rounded-before-the-core-saw.md)
- [Garbage could outgrow cleanup's fixed pace](garbage-outgrew-cleanup.md)
- [Eight long rewrites stopped all of a maintainer's upkeep](long-rewrites-held-every-visit.md)
- [A maintainer hid the panics of its chores](maintainer-hid-panics.md)
- [A maintainer's memory grew with every table that it met](maintainer-kept-every-table.md)
- [With no maintainer, a stream made its table unreadable](no-maintainer-no-bound.md)
- [An overwrite's rows escaped a transaction that had been yielded to](overwrite-escaped-a-yield.md)
- [A read-only reader could not read the latest version after a crash](read-only-reader-after-a-crash.md)
- [A slow partial upsert never got past a stream of one of its keys](slow-partial-upsert-starved.md)
- [An update swapped which of a key's rows was the newest](update-swapped-a-keys-rows.md)
- [A vacuum of a large lake took hours to fail](vacuum-outlasted-an-outage.md)
- [A reader's search for verdicts had no deadline](verdicts-had-no-deadline.md)
- [A table that woke in a large lake waited 42 minutes for its maintainer](waking-table-waited.md)
- [An engine's rewrite could wait without end for another request's lock](catalog-waited-for-a-lock-without-end.md)
- [A query of Spark or Trino saw half of a transaction](engines-saw-half-a-transaction.md)
- [PyIceberg read a null list of structs as empty in an older snapshot](pyiceberg-null-lists-in-older-snapshots.md)
- [An engine's commit that was refused for a drop could land after an undrop](refused-commit-landed-after-an-undrop.md)
- [A DuckDB whose clock was behind missed transactions](slow-duckdb-missed-transactions.md)
- [Two engines' upserts of one new row were both saved in a table with no key](upserts-without-a-key-doubled-a-row.md)
- [Commits failed if only the requests for permits did](failing-permits-failed-commits.md)
- [A relay's full link made it send more, and its callers leave](full-link-collapsed-a-relay.md)
- [An inbox collapsed on a full store, and stayed so](inbox-collapsed-on-a-full-store.md)
- [A new handle sent 1,024 requests before it heard of throttling](new-handle-flooded-a-full-store.md)
- [A relay whose puts hung, or failed only for segments, stalled every commit](relay-whose-puts-hung.md)
- [A slower store cut transactions out of all proportion](slower-store-cut-transactions.md)
- [A backup lost a transaction after the lake's log was repaired](backup-followed-a-repaired-lake-log.md)
- [A backup had a write without an earlier one](backup-had-a-write-without-an-earlier-one.md)
- [Erased values stayed in a backup that a catalog had served](backup-kept-a-catalogs-metadata.md)
- [`backup` succeeded though its own bucket had lost or damaged objects](backup-missed-its-own-losses.md)
- [Damage hid dropped tables without a word](damage-hid-dropped-tables.md)
- [A rolled-back lake overwrote its backup where no sample showed the fork](fork-without-samples-overwrote-a-backup.md)
- [A frozen subscriber held a copy of a commit in its relay for each subscription](frozen-subscriber-held-memory.md)
- [The first groups of a huge series waited for all the rest](groups-of-a-huge-series.md)
- [An upsert of more keys than memory takes ended the process](huge-upsert-ended-the-process.md)
- [A panic in a shared task failed every later caller](panic-in-a-shared-task.md)
- [A place is lost with an output that is damaged after its drop](place-went-with-a-dropped-output.md)
- [A lost delete came back after `repair`, and killed a new row](post-was-taken-again-after-repair.md)
- [Relays and maintainers grew with the tables that they met](relays-kept-growing.md)
- [A backup that was made anew shut the only sound copy in the next](remade-backup-shut-a-stopped-copy.md)
- [`repair` of a sound lake failed beside a cleaner](repair-beside-a-cleaner.md)
- [`repair` brought back part of a lost commit](repair-brought-back-half-a-commit.md)
- [`repair` could never finish if a dropped table had lost a pin](repair-failed-on-a-dropped-tables-pin.md)
- [`repair` numbered versions anew under a subscriber](repair-renumbered-under-a-subscriber.md)
- [A restore brought back the file of an erased column](restore-revived-a-dropped-columns-values.md)
- [A small object could inflate to gigabytes](small-object-that-inflates.md)
- [A stopped copy that lost its bookmark tore a transaction](stopped-copy-lost-its-bookmark.md)
- [A backup held all of a table's new segments, and an import could retry for ever](unbounded-steps.md)
- [Only store nodes limited their connections](unlimited-connections.md)
- [A table's list of named writers had no bound](unlimited-named-writers.md)
- [The Azure CLI's variables were ignored](azure-cli-variables-ignored.md)
- [A directory bucket's name did not lead to its endpoint](directory-bucket-endpoint.md)
- [Local imports ignored access lists](imports-ignored-access-lists.md)
- [A paused `Scan.files()` put an erased value back](late-copy-of-an-erased-file.md)
- [A made-up token reached logs](made-up-token-in-logs.md)
- [A profile's endpoint and region were often ignored](profile-settings-ignored.md)
- [Any reader could make a maintained lake look unwell](readers-false-alarm.md)
- [A handle renewed its credentials as another identity](renewals-changed-identity.md)
- [Secrets in arguments showed in `ps` and in errors](secrets-in-arguments.md)
- [A profile's call for a role went to the store](token-calls-went-to-the-store.md)
- [A slow upsert that was redone kept the older row's values](a-redone-upsert-swapped-a-keys-rows.md)
- [A snapshot at a barrier went by dates beside changes of names](a-barrier-gave-up-in-silence.md)
- [A process with no uptime made others forget a leap of the clock](a-process-with-no-uptime-undid-a-leap.md)
- [With `auto.offset.reset=latest`, Connect skipped the records that came while a task was down](connect-started-at-the-end-twice.md)
- [Connect wrote a record to a table, and again to the next with its name](connect-wrote-again-to-the-next-table.md)
- [A Flink `REPLACE TABLE` with constants did not wait for all its rows](flink-constants-made-a-query-endless.md)
- [Flink's `CREATE TABLE IF NOT EXISTS ... AS` appended to a table that existed](flink-create-as-appended.md)
- [Flink's atomic `CREATE TABLE ... AS` left a table behind if its name was invalid](flink-invalid-name-left-a-table.md)
- [Behind an aggregate or a rank, a Flink join kept rows that had stopped matching](flink-join-behind-an-aggregate.md)
- [Flink refused a join whose source also fed an aggregate](flink-join-beside-an-aggregate.md)
- [A `TRY_CAST` within an expression let Flink save a null for a large number](flink-try-cast-hid-an-overflow.md)
- [A write from a checkpointed RDD undid other writes](spark-rdd-checkpoint.md)
- [Spark misjudged which sources can be run again](spark-source-that-runs-code.md)
- [A Spark statement claimed none of the keys that it could not list](spark-unlisted-keys.md)
- [A forked process's commit was saved in another store](a-forked-handle-wrote-to-another-store.md)
- [A repaired lake overwrote its backup once writers had taken turns](fillers-sample-was-crowded-out.md)
- [`repair` lost a pin that a later checkpoint had](repair-lost-a-checkpoints-pins.md)
- [A subscriber skipped a batch that its undropped output had lost](undropped-output-skipped-a-lost-batch.md)
- [A temporal join in Flink lost rows beside another join](flink-old-rows-erased-versions.md)
- [DuckDB was refused a query of many tables](duckdb-was-refused-a-query-of-many-tables.md)
- [A relay that was only far away rationed its readers](far-relay-rationed-its-readers.md)
- [A relay with a narrow link held writers who would have done well elsewhere](narrow-link-held-its-writers.md)
- [A relay whose puts took seconds was left, and then taken back](slow-relay-was-taken-back.md)
- [Spark could no longer read a table that a transaction had only read](spark-lost-a-table-that-a-transaction-only-read.md)
- [Spark wrote from a version that the catalog had held back](spark-wrote-from-a-held-back-table.md)
- [A child that was forked during the first query hung](a-child-hung-in-its-first-query.md)
- [A conflict was tried again until the timeout](a-conflict-in-a-namesake-spun.md)
- [A console or a catalog did not start without a temporary folder](a-console-needed-a-temporary-folder.md)
- [A subscriber missed a drop of a column that came with a new column](a-drop-beside-an-added-column.md)
- [A passing read error on a full disk wedged a store node](a-passing-read-error-wedged-a-full-node.md)
- [A statement was not redone after a transaction that only read its source](a-read-source-counted-as-changed.md)
- [A relay whose puts stalled only when large called itself healthy](a-relay-whose-large-puts-stalled.md)
- [An Azure signature went to another account's endpoint](a-signature-went-to-another-azure-account.md)
- [A large put kept its space for a day if its node stopped](a-stopped-node-left-its-chunks.md)
- [A statement that had started three times missed rows](a-third-start-missed-rows.md)
- [A relay's trial put brought back a trimmed segment](a-trial-put-brought-back-a-segment.md)
- [An aggregate doubled its buffers past the limit on memory](an-aggregate-doubled-past-the-limit.md)
- [A failed change of Connect's offsets doubled rows](connect-doubled-rows-after-a-failed-change.md)
- [Connect started by time again when its consumer group had no offset](connect-skipped-records-without-its-group.md)
- [`to_duckdb` lost rows in a join on nanoseconds](duckdb-lost-nanoseconds.md)
- [In Flink, a `CAST` within a `CASE` saved an overflow as null](flink-cast-in-a-case-became-null.md)
- [Behind a deduplication by event time, a Flink join kept rows that had stopped matching](flink-join-behind-a-versioned-view.md)
- [With asynchronous state, a Flink join kept rows that had stopped matching](flink-join-with-asynchronous-state.md)
- [A process that had forgotten a log did not notice its rollback](forgotten-log-lost-its-guard.md)
- [A huge write swapped the rows of a doubled key](huge-write-swapped-a-keys-rows.md)
- [`json_valid` and casts of JSON differed from DuckDB's](json-unlike-duckdb.md)
- [A late copy of a board hides its leader's resignation](late-board-hides-a-resignation.md)
- [A handle took credentials that were set after its opening](later-credentials-reached-a-handle.md)
- [A later import left older rows without Spark's default](later-import-left-defaults-null.md)
- [Polars never matched a UUID in a bare `Scan`](polars-and-a-bare-scan.md)
- [Some ordinary values of Python's and pandas' were refused](python-values-that-were-refused.md)
- [A named writer's repeat was refused before its sequence was looked at](repeat-was-called-a-conflict.md)
- [`resolve` called a pin saved that was never made](resolve-called-a-missing-pin-saved.md)
- [A subscriber that was started again saw values come back that it never saw go](restarted-subscriber-missed-a-drop.md)
- [A second store made the real nodes delete their replicas](second-store-deleted-the-first.md)
- [A serializable transaction was saved though its table had lost a column or its name](serializable-read-outlived-its-column.md)
- [Two serializable transactions doubled a key](serializable-update-doubled-a-key.md)
- [A pandas file that pyarrow had sorted got the wrong ids](sorted-pandas-file-got-wrong-ids.md)
- [Sound AWS profiles were refused, and sessions changed their names](sound-aws-profiles-were-refused.md)
- [`adopt` and `import` refused some sound folders](sound-folders-were-refused.md)
- [Spark's `DELETE FROM` a view of a cached table failed](spark-could-not-empty-a-cached-view.md)
- [Spark's `EXPLAIN` of a merge added columns](spark-explain-added-columns.md)
- [Spark ignored the options of a second read of one version](spark-ignored-options-of-a-second-past-read.md)
- [A transaction on an open handle is refused once after a change of columns](stale-handle-is-refused-once.md)
- [`status` forgot a dead server, and called a replaced relay dead](status-miscounted-replacements.md)
- [A subscriber's write was dated before the commit that it had read](subscriber-wrote-before-what-it-read.md)
- [The right to write the lake's inbox was a right to commit to every table](the-lakes-inbox-opened-every-table.md)
- [A network file system of an unlisted kind was taken](unlisted-network-file-systems.md)
- [An engine's upsert doubled a row that a native insert had found missing](upsert-doubled-a-native-insert.md)
- [A job's rows escaped the delete of a transaction that it yielded to](upserted-rows-escaped-a-rivals-delete.md)
- [Two engines' upserts by a later column were both saved in a table with no key](upserts-by-a-later-column-doubled-a-row.md)
- [A UUID as a parameter did not match its bytes in a plain binary column](uuid-beside-plain-bytes.md)
- [Windows and sorts failed on over 2 GiB of text](windows-and-sorts-of-long-text.md)
- [A transaction that yielded overwrote half of a later write](yield-overwrote-half-of-a-later-write.md)
- [`adopt` took an older metadata file after a rollback](adopt-went-back-after-a-rollback.md)
- [A backup claimed a time that was yet to come](backup-claimed-a-time-to-come.md)
- [A backup had a pin's name without the pin](backup-had-a-pins-name-alone.md)
- [A backup had a subscriber's output without the commit that it consumed](backup-had-an-output-without-its-source.md)
- [A damaged round shut a lake that had been a backup](damaged-round-shut-a-lake.md)
- [A Flink join on a key lost rows, or kept deleted ones](flink-join-on-a-key-miscounted.md)
- [A Flink query's scans read different versions](flink-scans-were-no-snapshot.md)
- [A Flink job that read its own table undid other writes](flink-undid-writes-that-it-missed.md)
- [A full compaction left a dropped column](full-compaction-left-a-dropped-column.md)
- [A released pin with no snapshot failed every vacuum and backup](released-pin-held-up-cleanup.md)
- [A repair left versions whose files were gone](repair-left-versions-without-files.md)
- [A repair refused a damaged floor](repair-refused-a-damaged-floor.md)
- [A repair could not pass a floor whose fence was lost](repair-stuck-behind-a-floor.md)
- [A Spark stream gave a keyed table a key's older row](spark-stream-took-an-older-row.md)
- [Connect left no start in its table in three cases](connect-kept-no-start.md)
- [Connect skipped a new partition's records during an outage of the lake](connect-start-moved-in-an-outage.md)
- [Racing appends were refused for a pair of columns that only looked like a key](guessed-pairs-refused-plain-appends.md)
- [Spark's `DELETE` from a filtered view emptied the whole table](spark-delete-from-a-view-emptied-its-table.md)
- [A correlated `LIMIT 1` ignored a sort within it](correlated-limit-ignored-a-sort.md)
- [A cast of a JSON number changed its digits](json-casts-changed-digits.md)
- [An outer column was taken for JSON by its name alone](json-of-another-branch.md)
- [A frame's nested NaN became null, and other nested values failed](nested-values-of-frames.md)
- [A window that passed on text failed, or made a sort spill](widened-windows.md)
- [An Azure signature for a gateway was not sent](a-gateways-signature-was-dropped.md)
- [A pickled lake wrote to another store](a-pickled-lake-wrote-to-another-store.md)
- [A replacement joined a stray node, and the store stopped](a-replacement-joined-a-stray-node.md)
- [Two empty nodes stopped a healthy store](empty-nodes-passed-for-an-older-store.md)
- [A second store answered for one that ran the previous release](older-callers-counted-as-one.md)
- [A folder was set aside with no room for its copy](the-reserve-counted-as-room-for-a-copy.md)
- [Flink's MIN, MAX and Top-N of a key column ignored deletes](flink-extremes-of-a-key-ignored-deletes.md)
- [A Flink job that read its own table was left half saved](flink-job-was-left-half-saved.md)
- [A Spark stream that selects `_row_id` fails](spark-stream-of-row-ids-fails.md)
- [The purge of a subscriber's output forgot a dropped column](a-purge-forgot-an-untold-drop.md)
- [A redone statement failed on a row that an overwrite had removed](a-redo-failed-on-a-row-that-was-gone.md)
- [Transactions that overwrote and appended refused an update of another partition](an-overwrite-with-an-append-refused-updates.md)
- [One table's damaged history held up the repair of another](damaged-history-held-up-other-repairs.md)
- [An engine's rewrite swapped the rows of a doubled key](engines-rewrite-swapped-a-keys-rows.md)
- [A redone upsert reached subscribers as an update](a-redone-upsert-came-as-an-update.md)
- [A frame's UUIDs became text because of another column](a-frames-uuids-became-text.md)
- [DuckDB could not join two relations on a UUID](duckdb-could-not-join-on-a-uuid.md)
- [A handle's backup went to another store](a-backup-went-to-another-store.md)
- [`adopt` takes a table back to an older copy of its Delta source](adopt-took-an-older-copy.md)
- [A repair left the name of a released pin](repair-listed-a-released-pin.md)
- [A late put and a restart make the catalog forget a snapshot](a-late-put-hid-a-snapshot.md)
- [A delete of orphans took a row whose parent had just come](a-pass-went-by-an-old-source.md)
- [SQL's `DELETE` was refused beside overwrites of another partition](sql-delete-beside-overwrites.md)
- [A transaction that yielded overwrote half of a write that followed its rival](yield-overwrote-a-rivals-follower.md)
- [A backup passed over imported files that only a pin held](backup-lacked-a-pins-imports.md)
- [A follower went on after its backup had lost a whole log](follower-missed-a-lost-log.md)
- [A full sweep missed a late copy with a recent name](full-sweep-missed-a-late-copy.md)
- [A repair left a table whose commits had no sets](repair-left-commits-without-sets.md)
- [After a repair, a handle committed an upload that a vacuum had deleted](repair-let-a-deleted-upload-in.md)
- [A repair refused a floor that no fence told of](repair-refused-a-floor-without-its-fence.md)
- [A subscriber never saw values go when a new column took their name](subscriber-missed-a-replaced-column.md)
- [A relay whose puts stall only for packs, or only above 1 MiB, is not left](a-relay-whose-packs-stalled.md)
- [Tens of thousands of new handles overload relays and their callers](new-handles-overload-relays.md)
- [A Flink job with no checkpoints was left half saved](flink-batch-job-was-left-half-saved.md)
- [An endless Flink query that read its own table could undo other writes](flink-endless-query-undid-writes.md)
- [A Flink outer join with mini-batches lost rows](flink-mini-batch-outer-join-lost-rows.md)
- [Flink's joins, MIN, MAX and Top-N were wrong ahead of other sinks](flink-other-sinks-lost-retractions.md)
- [A Flink Top-N keeps rows that have lost their rank](flink-top-n-kept-displaced-rows.md)
- [A shuffle in a Spark stream gave a keyed table a key's older row](spark-shuffle-gave-an-older-row.md)
- [Two tests of the connectors neared their time limit under load](two-jvm-tests-neared-their-time-limit.md)
- [A damaged dropped table stopped backups](a-damaged-dropped-table-stops-backups.md)
- [A condition on a float missed a row that widened its column](condition-outlived-its-float.md)
- [A transaction went by an update's count, and deleted a later row as an orphan](count-was-of-another-snapshot.md)
- [A serializable transaction learned from a failed upsert that a key had no row](failed-upsert-noted-no-read.md)
- [With `since`, a serializable transaction was refused for a change that it had seen](since-refused-what-was-read.md)
- [The specification said that `since` guards a transaction's appends](since-was-said-to-guard-appends.md)
- [Without its group, Connect doubled rows by default](connect-doubled-rows-without-its-group.md)
- [Without its group, Connect forgot an offset that was set before its first start](connect-forgot-an-offset-set-before-its-start.md)
- [Without its group, Connect skipped one table's records when another was ahead](connect-skipped-a-routed-tables-records.md)
- [A later backup forgets imported files that only a retained version holds](backup-forgot-a-retained-import.md)
- [A delete took a new row whose match had just been displaced](a-delete-went-by-a-displaced-match.md)
- [Spark's overwrite from an old frame erased a later column](spark-old-frame-erased-a-column.md)
- [A statement with a match under an `OR` was refused beside streams](a-match-under-an-or-was-refused.md)
- [A join in DuckDB failed on a large `uint64`](duckdb-overflowed-on-a-large-uint64.md)
- [A null struct was refused beside one with bytes of a fixed length](a-null-struct-refused-fixed-bytes.md)
- [A statement started again on an emptied source, and deleted every row](a-statement-started-again-on-an-emptied-source.md)
- [A repair and a drop each wait for the other](repair-and-drop-waited-for-each-other.md)
- [`repair --give-up` shut a table that was live, or that it could have mended](repair-gave-up-too-much.md)
- [A plain Flink copy got the old rows that a join beside it needed](flink-copy-got-a-joins-old-rows.md)
- [Flink's uncorrelated EXISTS was refused as if it were a MAX](flink-exists-was-refused-as-a-max.md)
- [Flink's `ROW_NUMBER() = 1` over a table with no key keeps displaced rows](flink-first-row-was-planned-as-inserts.md)
- [A Flink deduplication's old rows deleted a key that another row had taken](flink-retracted-first-row-lost-a-key.md)
- [A Flink deduplication's old rows reached steps that take only inserts](flink-retracted-first-row-reached-steps-for-inserts.md)
- [A guard failed a Flink count for a row that its filter would have dropped](flink-guard-of-first-rows-failed-right-jobs.md)
- [A Flink job that was refused for its MIN or MAX could not restore its savepoint](flink-refused-extremes-stranded-savepoints.md)
- [A Flink Top-1 missed updates that left its sort key as it was](flink-top-1-misses-updates.md)
- [A Flink UNION ALL reordered the changes of a total or a Top-N](flink-union-reordered-changes.md)
- [`adopt` gave a dropped column's values to the one that took its name](adopt-read-a-dropped-column-by-its-mapped-name.md)
- [A statement took several timeouts to give up](a-statement-outlasted-its-timeout.md)
- [A full dry run counted expiring files again as orphans](dry-run-counted-files-twice.md)
- [A repair under a fast clock dated a log a month ahead](repair-dated-a-log-by-a-fast-clock.md)
- [A repair had nothing to do when a purged table lost its folder](repair-missed-a-purged-tables-folder.md)
- [A repair tore a transaction in a stopped copy without asking](repair-tore-a-stopped-copy.md)
- [A repair said nothing of pins that had lost their names](repair-was-silent-on-nameless-pins.md)
- [A test of damage now and then damaged nothing](a-test-damaged-nothing.md)
- [A test of Connect ran out of time, because its rival made the table ever slower](a-tests-rival-ran-away.md)
- [Parts waited 400 ms at a relay that had just joined](parts-waited-at-a-new-relay.md)
- [The backlog of a full link outlasts its surge](a-full-links-backlog-outlasts-its-surge.md)
- [A cleaner that had been outrun reported damage](an-outrun-cleaner-reported-damage.md)
- [Staged edits killed a row that had already gone](staged-edits-killed-a-row-that-had-gone.md)
- [A trim passed for a lost segment](a-trim-passed-for-a-lost-segment.md)

## Found in 0.4.0

- [A subscriber that polled briefly stopped for good at a drop](a-brief-poll-stuck-at-a-drop.md)
- [A code with an E among its digits was stored as a number](a-code-with-an-e-became-a-number.md)
- [A condition on one zero was put to the other](a-condition-told-zeros-apart.md)
- [A copy's acknowledged commit went to its original](a-copy-committed-to-its-original.md)
- [A drop that met a commit failed a Connect task at once](a-drop-failed-a-connect-task-at-once.md)
- [A hot table's queue cost the square of its length](a-long-queue-made-each-write-dearer.md)
- [A merge brought back a row that was deleted from both of its tables](a-merge-brought-back-an-erased-row.md)
- [A name that subscribed again after a drop missed the commits before it](a-name-missed-the-commits-before-a-drop.md)
- [A statement judged new rows by the old text of a view](a-pass-went-by-an-old-view.md)
- [A query of a pin read today's table through VERSION AS OF](a-pin-read-todays-table.md)
- [A purge of an export deleted the lake's own files](a-purge-of-an-export-took-the-lakes-files.md)
- [A refused subscribe saved its name](a-refused-subscribe-saved-its-name.md)
- [A saved transaction's repeat failed once one of its tables was dropped](a-repeat-failed-after-a-drop.md)
- [A replace gave write skew between serializable tables](a-replace-ignored-serializable-sources.md)
- [A replace wiped out writes that landed while it ran](a-replace-missed-writes.md)
- [A restore beside a change of columns mislabelled its copies](a-restore-mislabelled-its-copies.md)
- [A saved place, name or unpin passed for unsaved](a-saved-place-passed-for-unsaved.md)
- [A script that copied two busy tables was refused](a-script-that-copied-two-tables-was-refused.md)
- [After a restore of its output, a stage skipped rows for good](a-stage-skipped-rows-after-a-restore.md)
- [A refused statement started again on an emptied source](a-statement-started-again-for-a-view.md)
- [An unpin that was stopped left a pin listed without its rows](a-stopped-unpin-left-a-hollow-pin.md)
- [A view gave other rows when a table lost or gained a column](a-views-names-were-bound-anew.md)
- [A Python call that waited kept a processor busy](a-waiting-call-kept-a-processor-busy.md)
- [A statement followed its table to another name](a-write-followed-its-table-to-another-name.md)
- [A job that yields was refused by a condition on other keys](a-yield-was-refused-by-other-keys.md)
- [An adopted table's keys read another table's files](adopted-tables-keys-read-neighbours.md)
- [An append to a purged table had an outcome that could not be resolved](an-append-to-a-purged-table-was-in-doubt.md)
- [A poll that was interrupted just as it ended dropped its batch](an-interrupted-poll-dropped-its-batch.md)
- [An overwrite brought back a row that was deleted from both of its tables](an-overwrite-brought-back-an-erased-row.md)
- [After a restore, a named writer's batch was confirmed and not saved](an-undone-batch-passed-for-saved.md)
- [An upsert from a table undid half of a later transaction](an-upsert-from-a-table-undid-a-correction.md)
- [The audit log gave a commit another writer's version](audit-log-had-anothers-version.md)
- [The line before a change had no names, and was not synced](audit-log-lacked-names.md)
- [A catalog that lived on took a restored backup for its lake](catalog-took-a-backup-for-its-lake.md)
- [`check-bucket` failed Azure with a hierarchical namespace](check-bucket-failed-real-folders.md)
- [A join in ClickHouse saw half of a transaction](clickhouse-joined-half-a-transaction.md)
- [ClickHouse read a null list as an empty one](clickhouse-read-nulls-as-empty.md)
- [The mirror of PostgreSQL deleted live rows when keys shifted](connect-deleted-rows-whose-keys-shifted.md)
- [Connect had no right way on after an earlier release's crash between two routes](connect-had-no-way-on-between-two-routes.md)
- [The mirror of PostgreSQL kept stale values in a generated column](connect-kept-stale-generated-columns.md)
- [After a return to a backup, Connect skipped the records that the backup lacked](connect-skipped-records-after-a-backup.md)
- [Connect stored false or null for a value that lacked its schema's type](connect-stored-false-for-a-mistyped-value.md)
- [Connect stored values that Debezium had changed](connect-stored-values-that-debezium-changed.md)
- [Revoked grants held in any copy of a lake that had no marker](copies-of-a-lake-with-no-marker.md)
- [A paused catalog granted a creator what had been revoked](creators-grant-undid-a-revocation.md)
- [DuckDB read one member's values for another from an export](duckdb-misread-members-of-an-export.md)
- [DuckDB answered a query of a pin from a Python frame](duckdb-read-a-frame-for-a-pin.md)
- [DuckDB 1.5's transaction with a rename was saved in part](duckdb-saved-rows-before-a-rename.md)
- [DuckDB 1.5 read a frame for a past time beside another cursor](duckdbs-cursors-shared-one-refusal.md)
- [A new column's empty lists were saved as nulls](empty-lists-read-as-null.md)
- [Engines were told a way that named the bucket twice](engines-named-the-bucket-twice.md)
- [An engine's own time travel gave other rows for the same time](engines-time-travel-missed-a-slow-commit.md)
- [An engine's write was not refused for a serializable table that it only read](engines-write-skew.md)
- [Flink's join of several tables at once lost rows](flink-multi-join-lost-rows.md)
- [Flink gave a key an older append if its source was split](flink-split-source-gave-older-rows.md)
- [Two Flink jobs that copied tables into each other undid writes](flink-two-jobs-in-a-cycle.md)
- [Flink took no notice of a serializable table that it only read](flink-write-skew.md)
- [A grant outlived a drop and an undrop for half a second](grant-outlived-an-undrop.md)
- [A client that hung up left its change out of the audit log](hang-up-left-a-change-unlogged.md)
- [A job that could not see its snapshot property saved its batch twice](hidden-snapshot-property-repeated-a-batch.md)
- [History could not tell users with long names apart](history-cut-long-names.md)
- [History miscounted the rows of restores and compactions](history-miscounted-restores.md)
- [A replace by a table with no key left the old key index for ever](index-outlived-its-key.md)
- [An engine's statement that read, and only inserted, was judged as an append](insert-only-merge-judged-as-an-append.md)
- [`--lend-for` took spans that STS refuses](lend-for-took-refused-spans.md)
- [Relays refused every report of a table with many changes](long-reports-were-refused.md)
- [A lost report of a scan let two merges insert one row](lost-report-doubled-a-row.md)
- [The maintainer that `status` advised ended a backup](maintainer-ended-a-backup.md)
- [Two nulls were equal after a null-safe join](nulls-were-equal-after-a-null-safe-join.md)
- [A plan counted the rows of a replaced table by another version's NOT NULL](old-plans-counted-by-not-null.md)
- [An older release's cleanup deleted a pinned export](older-cleanup-deleted-an-export.md)
- [One table's fence dated every table, and ended every token](one-tables-fence-dated-the-lake.md)
- [An engine's overwrite from a cache or another load undid saved writes](overwrite-from-an-older-load.md)
- [Padding to a constant length below zero panicked](padding-to-a-negative-constant.md)
- [A load at a time told that a hidden table had had the name](past-load-told-of-a-hidden-table.md)
- [No keys were lent for a path with a letter above U+00FF](policy-had-letters-that-sts-refuses.md)
- [Lent keys could not use a bucket under a customer's KMS key](policy-lacked-kms.md)
- [The routes that renew keys ignored `--allow-imports`](renewals-ignored-allowed-places.md)
- [A repair put a revoked grant in force before it suspended the grants](repair-revived-a-grant.md)
- [A revocation did not stop a grant that was on its way](revocation-missed-a-late-grant.md)
- [A file of nine kilobytes ended the catalog](small-upload-ended-the-catalog.md)
- [Sound tokens were refused as no JWTs](sound-tokens-refused.md)
- [A file was refused for spaces that only its header had](spaces-in-a-header-refused-a-file.md)
- [Values that had passed through Spark's driver undid others' writes](spark-collected-values-undid-writes.md)
- [Spark's dynamic overwrite by saveAsTable deleted every other partition](spark-dynamic-save-emptied-its-table.md)
- [A Spark statement with several INSERTs was saved table by table](spark-multi-insert-was-half-saved.md)
- [Spark's replace from a checkpoint undid a racing append](spark-replace-did-not-check-its-inputs.md)
- [A Spark stream that wrote the table which it followed undid others' writes](spark-stream-into-its-own-table.md)
- [Spark read a table's changes in place of a table called changes](spark-table-called-changes.md)
- [Spark's views put values under other names after a replace](spark-views-bound-anew.md)
- [The streams of Spark and Flink skipped appends after a return to a backup](streams-skipped-appends-after-a-backup.md)
- [One throttled loan made a saved commit unknown](throttled-loan-made-a-commit-unknown.md)
- [An open handle's transactions never learnt of a new key](transactions-never-learnt-a-new-key.md)
- [Trino's replace lost a commit that was on its way](trinos-replace-lost-a-slow-commit.md)
- [One full name meant one table in SQL and another in Python](two-tables-for-one-full-name.md)
- [A transaction went by two texts of one view](two-texts-of-a-view.md)
- [An unverified email address named a user](unverified-email-named-a-user.md)
- [A withdrawn signing key outlived its five minutes](withdrawn-key-outlived-five-minutes.md)
- [A writer's names kept an erased row in the bucket](writers-names-kept-an-erased-row.md)
- [A write from a DuckDB relation lacked its first rows](a-duckdb-relation-lost-its-first-rows.md)
- [A backup through a new endpoint dropped a column, and refused a new namespace](a-guest-dropped-a-backups-column.md)
- [A write of a table's own rows undid other writes](a-write-of-its-own-rows-undid-others.md)
- [`to_duckdb` cut zoned times, and the constants that they were compared with](duckdb-cut-zoned-times.md)
- [Engines were shown files whose stored type was not their column's](engines-read-files-of-another-type.md)
- [Hadoop's unfinished copies were imported](hadoops-unfinished-copies-were-imported.md)
- [Nothing expired after an undrop, for as long as the table had been dropped](nothing-expired-after-an-undrop.md)
- [Rows that were staged for a replace were saved under other columns](rows-for-a-replace-went-under-other-columns.md)
- [Only the first file decided the type of a new column](the-first-file-typed-a-new-column.md)
- [The audit log gave a create with rows the version before them](audit-log-had-the-empty-version.md)
- [The history of grants hid a revocation](history-hid-a-revocation.md)
- [A lake's long address was blamed on "0 imported files"](long-address-blamed-imports.md)
- [The nulls of a column that an upload lacked were not weighed](missing-columns-were-not-weighed.md)
- [One long text in a column of lists stopped the maintainer](one-long-text-stopped-the-maintainer.md)
- [Row groups that waited for their file filled the catalog](waiting-row-groups-filled-the-catalog.md)
- [A Flink query of a serializable table was refused when half of it was saved](flink-serializable-source-half-saved.md)
- [What Spark collected from a cache did not count as read](spark-collect-of-a-cache.md)
- [Spark took a session's own commits for others', and refused a table's only writer](spark-many-reads-forgot-own-commits.md)
- [Spark brought back a deleted row that only its second look had seen](spark-second-look-was-dropped.md)
- [Spark's sink skipped the batches that a restore had undone, if those were all](spark-sink-went-on-after-a-resume.md)
- [Two Spark threads lost an update if their table was cached](spark-threads-shared-a-cache.md)
- [A late report of a query let Spark's next overwrite undo a saved write](late-report-passed-for-a-fresh-scan.md)
- [After a mistyped pin, DuckDB 1.5's next commit was refused as a rename](missing-pin-taken-for-a-rename.md)
- [Polars' overwrite through a copied catalog undid saved writes](polars-copied-catalog-forgot-its-loads.md)
- [A batch that a restore had brought back was said never to have been saved](a-batch-that-came-back-was-denied.md)
- [A batch was saved again behind a queued restore that brought it back](a-batch-was-doubled-behind-a-queued-restore.md)
- [A writer skipped batches after a second restore had ended its stop](a-claim-outlived-its-stop.md)
- [`resume --skip` skipped a job that it did not list](a-resume-skipped-an-unlisted-job.md)
- [A resumed stage went on from a later place than it was told](a-resumed-stage-kept-a-later-start.md)
- [A stage that idled through a restore spoilt its resumed place](an-idle-stage-spoilt-its-resumed-place.md)
- [Every poll failed on Python 3.10](no-poll-on-python-3-10.md)
- [`repair` took a stopped stage for damage](repair-took-a-stopped-stage-for-damage.md)
- [A transaction's upsert from a table undid a correction](a-transactions-upsert-undid-a-correction.md)
- [An older release lost its check of a view](an-older-release-lost-its-check-of-a-view.md)
- [A maintainer that took over shards waited for room that it had](a-takeover-of-shards-waited-for-room-that-it-had.md)
- [A job went on after a restore or a replace of a table that did not hold its place](a-job-went-on-without-its-other-table.md)
- [A stage that went on after a failed commit skipped that batch](a-stage-passed-a-failed-batch.md)
- [A stage that had begun again skipped the rows that a restore undid](a-stage-that-began-again-skipped-undone-rows.md)
- [A scan that had passed through a query undid others' writes](a-scan-lost-its-version-in-a-query.md)
- [An overwrite from a scan put its values in another column](a-scan-was-written-to-another-column.md)
- [A past time changed for a reader whose clock was behind](a-slow-reader-left-a-past-time-open.md)
- [A write from a query of its own serializable table had write skew](a-write-from-its-own-query-had-write-skew.md)
- [`adopt` took the files of a subfolder that Spark passes over](a-stray-subfolder-was-adopted.md)
- [A full relay closed each new connection to admit the next](full-relay-closed-its-new-callers.md)
- [A merge from a table read every commit that it had missed](a-merge-from-a-table-read-every-commit-that-it-had-missed.md)
- [A relay that was slow but answered kept its logs, and held up all transactions](a-slow-relay-kept-its-logs.md)
- [Relays that had become slower gave each other up again and again](late-relays-were-given-up-again-and-again.md)
- [One broken connection gave up a living relay](one-broken-connection-gave-up-a-relay.md)
- [Inboxes on a full store collapsed if their leaders had just resigned](inboxes-collapsed-after-a-lull.md)
