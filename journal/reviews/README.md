# Reviews

What was attacked, what held and what was found. Each bug has [a file of its own](../bugs/README.md).

- [The library and the command as a new user meets them, and the documents](as-a-new-user.md)
- [A second look at the bookmark, the notes of a folder, and the store](bookmarks-and-the-store-again.md)
- [Attacks on the bookmark, the notes of a folder, and the store's changed tests](bookmarks-and-volumes.md)
- [A review of the fixes to buckets](buckets.md)
- [Cleanup, `verify`, imports and lifetimes](cleanup.md)
- [Attacks on reads at the present time, and on the simulation's excuses](clocks.md)
- [Review of the fixes to commits, SQL writes and Python's sources](commits.md)
- [Dates that are ahead, restarts, and the checks of time](dates-ahead.md)
- [Review of the catalog's fixes](engines.md)
- [Random histories shared with engines, odd names, and the known issues](histories-with-engines.md)
- [Review of the inbox, relays' calls, named writers and `resolve`](inbox-relays-and-outcomes.md)
- [Memory, planning, interrupts and unresolved keys](memory.md)
- [A review of writes from tables read apart, spent sources, and what an interrupted call says](outcomes-and-sources.md)
- [The promises under faults, and which of 0.4.0's have a rule](promises.md)
- [A review of the fixes that earlier reviews made](second-fixes.md)
- [Review of functions, casts and sorts, and a long run of the fuzzer](sql-functions.md)
- [Review of the fixes to SQL and to text files](sql.md)
- [Where the changes to the bookmark meet, lowered cuts, and the changed checks](where-bookmarks-meet.md)
- [The witnesses](witnesses.md)
- [An attack on the store, by running it](store-by-running.md)
- [An attack on the fixes of the store, of compaction and of checkpoints](store.md)
- [What the unfinished work knew about bugs of `9bf93ca`](unfinished-work.md)
- [The fixes of H5, and a second hunt in keys, compaction, changes and restore](upserts-again.md)
- [Upserts, the key index, compaction and restore](upserts.md)
- [The CSV reader, values from Python, and the last fixes of SQL](values-csv-and-functions.md)
- [Changes across restores, erasure, repeats, and the ids of interrupted calls](restores-and-repeats.md)
- [Revived files, a cached Spark's own commits, rollbacks, and formatted times](revived-files-and-own-commits.md)
- [Restores that copy](restores-that-copy.md)
- [Names in SQL, formatted times, and writes beside changes of schema](sql-names-and-writes.md)
- [Subqueries](subqueries.md)
- [Appends beside keys that were there all along](old-keys.md)
- [Segments in lost places](lost-places.md)
- [Concurrent histories of the library, and the neighbours of fixed bugs](histories-and-neighbours.md)
- [Uploads in parts, a hostile proxy, and cleanup that is killed](uploads-proxies-and-cleanup.md)
- [Folders that fail, and servers behind a hostile proxy](failing-folders-and-proxied-servers.md)
- [Sealed parts, lookups in folders, and the aimed seeds](sealed-parts.md)
- [Streams, repeats and the inbox, beside restores and changes of names](streams.md)
- [Values, skipping, nested types and scripts](values-and-skipping.md)
- [Trino, writes beside changes of columns, two catalogs, and changes of day](trino-and-changes-of-columns.md)
- [Engines' statements, transactions and large copies](engines-statements-and-transactions.md)
- [A second look at nested values and casts](nested-values.md)
- [Sources again, replaced objects and torn copies](sources-and-torn-copies.md)
- [The fixes for engines' writes beside changes of columns](fixes-for-changes-of-columns.md)
- [What is sought in lists and maps](sought-values.md)
- [Stacked queries, and what the optimiser believes of their rows](stacked-queries.md)
- [The fixes for false keys and orders](fixes-for-keys-and-orders.md)
- [False alarms of the new checks, and torn key indexes](false-alarms-and-torn-indexes.md)
- [Arrays from Python, and the fuzzer's older grammars](arrays-and-grammars.md)
- [Histories under faults, millions of rows, and a torn lake log](histories-under-faults.md)
- [Long histories of every type](histories-of-every-type.md)
- [The fixes for arrays, queues and readers](fixes-for-arrays-and-queues.md)
- [The fixes for lost verdicts, lost pins and DuckDB's millisecond](lost-verdicts-and-pins.md)
- [The fixes for floats in decimals, tuples, a restore's counts and the maintainer's health](floats-tuples-and-counts.md)
- [The benchmarks' queries, and a freight firm's](benchmark-queries.md)
- [The fix that selects sort keys](selected-sort-keys.md)
- [The fixes for `*` beside a subquery's `USING`](wildcards-beside-using.md)
- [Variants of the bugs that were known in 0.1.0](variants-of-the-known-bugs.md)
- [The promises under faults, after the defaults were made safe](safe-defaults.md)
- [Tests that were loosened](loosened-tests.md)
- [Doubled keys, stops at columns, and Connect's starts and deletes](keys-columns-and-connect.md)
- [The catalog without its guesses, DuckDB 2.0, ClickHouse and readers' copies](catalog-without-guesses.md)
- [A source's settings, addresses, listings and regions](adoption-and-clouds.md)
- [The upgrade, beside the real builds of three releases](upgrade.md)
- [The refusals of Spark and Flink](spark-and-flink-refusals.md)
- [Statements that come first, yields and counts](one-snapshot-and-one-place.md)
- [Backups that guess nothing, and a repair's plan](backups-and-plans.md)
- [Where the new rules meet](where-the-rules-meet.md)
- [Vouchers, by a user with limited rights](vouchers.md)
- [The catalog's bundles, buckets and changes of rows](bundles-and-position-deletes.md)
- [Dated resolves, counts, and merges by the key index](resolves-and-merges-by-index.md)
- [Closings, staged rows and overload, under faults](closings-staging-and-overload.md)
- [Grants, by users of the catalog](grants.md)
- [Sharded resolves](sharded-resolves.md)
- [Resolvers on millions of rows](resolvers-on-large-tables.md)
- [Exports, and the check of a bucket](export-and-check-bucket.md)
- [Aborting only the attempts that are stuck](stuck-attempts.md)
- [Views, replaces and namespaces](views-and-replace.md)
- [Opening a table beside a claim, and reads that are passed on](opening-beside-a-claim.md)
- [Reads that are passed on, and openings beside a claim, again](passed-reads-and-openings.md)
- [Views in the connectors, long paths, and first rows](views-paths-and-first-rows.md)
- [Old rows' keys, Flink's order, tombstones and times in a backup](stray-ids-order-and-backups.md)
- [Shared searches, beacons, opened tables, old rows' keys and paths](searches-beacons-keys-and-paths.md)
- [Stopped jobs, and subscribers' calls](stopped-jobs.md)
- [The catalog's rule for older loads, its guards, and exports with copies](older-loads-and-copied-exports.md)
- [Spark's driver reads, Flink's new refusals, and both after a restore](driver-reads-and-engines-after-restores.md)
- [The fixes to grants, lent keys, tokens, fences and the budget for uploads](fixes-to-grants-and-budgets.md)
- [The indexed queue, long reports, sleeping calls and a copy's relays](queue-sections-waits-and-sites.md)
- [Writes that know what they have read, and views that keep their meaning](what-a-write-has-read.md)
- [Writes of a table's own rows, and Connect's mirrors](own-rows-and-mirrors.md)
