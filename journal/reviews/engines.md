# Review of the catalog's fixes

**Found and fixed.**
- [Spark's `TRUNCATE` left old rows](../bugs/truncate-from-a-cached-table.md), and three other ways in which a commit of Spark's that adds no file took or left the wrong rows.
- [A late put hid a client's load](../bugs/late-note-of-a-load.md).
- [Engines' filters missed NaN and -0.0](../bugs/A40-nan-through-engines.md).

**Found or confirmed, and open,** each with a test that is expected to fail: [DuckDB with a fast clock](../bugs/A5-duckdb-saw-half-a-transaction.md),
[two overwrites that matched nothing](../bugs/A9-two-upserts-of-a-new-key.md), and [a misdated upload from an old load](../bugs/D33-engines-uploads-go-early.md). The last has since been fixed.

**Held.** With real Spark, an append, an update or a restore before each request of a write, now that the above is fixed.
The two changed tests of `test_iceberg_write.py` are as strict as before: one lost only the case that demanded doubled keys, and the other keeps an append that passes and adds one that is refused.

**Read, and not attacked.** The copying of uploads, the bar, the replay of streams, the list of snapshot properties, and the cleanup of copies.
Not tried at all: a change of day, large copies, and DuckDB beside hundreds of transactions a second.

## A second look

**Found and fixed.**
- [An append that had lost a key was retried for minutes](../bugs/vain-retries-of-an-append.md). The outside check was not run again on this.
- [A late put still hid a client's load](../bugs/late-note-of-a-load.md) from another server, and a row was doubled.
- [DuckDB took two members of a struct for one](../bugs/members-that-differ-in-case.md).

**Confirmed, and open.** [Spark's overwrite with no rows erases an append](../bugs/D1-overwrite-erases-appends.md) that another thread of the same client has loaded. It was shown with hand-made requests.

**Held.**
- D3 and D13: DuckDB's inserts of nulls in required parts of lists, structs and maps, and of values that do not fit. Each table stayed readable.
- D21: stale appends of DuckDB and PyIceberg, past a name that was reused, swapped, restored or reused in a struct, and past a table made anew.
- D32: replays past four restores, one of which undid another.
- A10: properties in an append and in `CREATE TABLE AS`. A job's own that is named like one of Iceberg's, as `partitions.mine`, was still dropped, and is now refused.
- H14: 17 conditions in `ledgerline.replaces`. Each made two writes of its range conflict, or was refused.
- D2, D19, A33: imports in 16 forms, most of them nested or old, read by DuckDB and PyIceberg and rewritten by PyIceberg. But for the struct above, each was right or refused.

**Not attacked.** D16, D17, D18, A35, A36 and A41.

## A third look

**Found and fixed.**
- [Trino's insert doubled a key that it had found free](../bugs/trino-doubled-a-key.md).
- A job's own snapshot property that is named like a partition's path, as `partitions.day=2027-01-31`, was still [dropped](../bugs/A10-snapshot-properties.md).

**Found, and left.** Spark's asynchronous planner of streams, which is off by default, waits for ever unless it is given a limit on files. It looks for a file of the last snapshot, and ours has none. The documents now say so.
A job's own property that has the very name of an engine's description, such as `app-id`, is dropped as that is. PyIceberg's `inspect.entries()` raises, as it expects the sizes of columns, which a manifest may leave out and ours do.
DuckDB still says that a table does not exist if a query names a time in the hour before its last commit. That is its own wording for a snapshot that it finds too new, which is what keeps a twin from giving the wrong rows.

**Held.**
- D16 and D17: 40 commits, each sent to three catalogs at once, beside renames and unending full sweeps. None that a catalog had refused was saved, none was saved twice, and the table verified.
- D18: three columns widened, and restored back and forth five times, with and without loads between. Five filters in Spark, DuckDB and PyIceberg gave a native scan's rows each time.
- A35: Spark's `min`, `max` and `count` of 20 kinds of column, native and imported, were the same from bounds as from rows. So were some with dead rows, after compaction, and under other settings of metrics.
- A36: nine ways to give a default, in three engines, `false` and the empty string among them. Each was refused.
- A change of day, under a moved clock. Across midnight and a full sweep lay a `MERGE`, two overwrites and a `TRUNCATE` by Spark, its stream, a reading and a writing transaction of DuckDB's, and PyIceberg's delete and overwrites. Each gave the right rows.
- The notes of loads: Spark's cached statements and its two threads, with every request sent to the other of two catalogs.
- PyIceberg's overwrite of an empty range, past an update, a restore, an overwrite and a compaction that brought a row into it. Each was refused.
- Trino: filters on 20 kinds of column and on NaN, -0.0 and null; its maintenance commands, which are refused or change nothing; and an append or an upsert before each request of its `TRUNCATE` and `DELETE`.
  The compatibility kit fails just the cases that are listed.

**Not attacked.** Large copies, and DuckDB beside hundreds of transactions a second.

## A fourth look

**Found and fixed.**
- With Spark's defaults, [an overwrite that wrote rows undid appends, deletes and upserts](../bugs/D1-overwrite-erases-appends.md), and a merge doubled a key, if another thread had inserted meanwhile. Only the overwrite with no rows was known.
  With no token, that one erased an append if any commit came after the other thread's query. Real Spark showed each, in four ways of setting it up.
- [Two transactions of PyIceberg's that deleted an empty range and then filled it](../bugs/A9-two-upserts-of-a-new-key.md) were both saved.
- [`inspect.entries()`](../bugs/pyiceberg-could-not-list-entries.md), and [a job's own `app-id`](../bugs/A10-snapshot-properties.md).
- Two more fixes that were left to try: [a load checks every imported file](../bugs/A13-rewritten-import.md), and [PyIceberg's overwrites of a new table with no key conflict](../bugs/A9-two-upserts-of-a-new-key.md).
- The documents said that an engine's append is refused by any write of its keys that it missed. A native append claims none, and stays.

**Confirmed, and open.** [The planner that hangs](../bugs/stream-that-plans-ahead-hangs.md), and [DuckDB's wording](../bugs/duckdb-at-a-recent-time.md). PyIceberg's `inspect.all_files()` and `all_manifests()` fail at the signpost, which is unreadable on purpose.

**Held.**
- The bait: PyIceberg's scans, limits and listings; Polars' counts and writes; several overwrites and deletes in one transaction; an overwrite of an empty range past an append, a delete, an update, a compaction and a new column, which passed, and past an update into its range, which was refused.
- A handle's token: none of five forged ones could write or got past a wrong token, and neither the most detailed log nor the metrics had a token.
- DuckDB's load, when the catalog is denied writes: it gave the rows, after 3 s the first time. When every put gets a 503 it fails, after DuckDB's two minutes, where PyIceberg still reads a version that was loaded before. That is the recorded cost of closing the log.
- Spark's `MERGE`, `UPDATE` and `DELETE` through a handle that another thread had moved past a delete, an upsert or a compaction. Spark refused each itself.
- The guards: streams from 16 times in and around three shared snapshots, in a history of over 1,000, with each planner and with `availableNow`. Each gave the right rows or named the guard.
- Null lists: PyIceberg's delete of another row, with ten nested kinds of column. Each null stayed, or the delete was refused.
- Twelve ordinary statements and two compactions in one thread, in six ways of setting Spark up. With no cache none was refused.

**The changed tests** are as strict. Five lost only their marks as expected failures, and two gained a case. The check of appends that share a snapshot now starts a stream just after them, where it started one near the end, and has one more stream that must fail.
`test_a_stream_can_start_between_any_two_appends` tries only a time near the end, whatever its name says. It is the check with Spark that tries one among appends that share a snapshot.

**The open bugs.** For what is left, the files of D1, the null lists, A5, A9, A13 and A41 each show an attempt that failed, or two cases that send the same and must end differently. The planner's code bears out A41's.

**Runs.** At `6c96a10`, `make test-engines` passed: both tests of Trino, and the compatibility kit with just the listed failures. Under load, the new tests with no Spark passed 20 times of 20.
Spark's two long tests, of races and of streams, never failed, but were run only a few times each. The first now keeps Spark's cache from lapsing, which a statement of 30 seconds would have let it do.

## A fifth look

At the fixes of the fourth, for what they newly refuse.

**Found and fixed.**
- With Spark's defaults, [one thread's 258th overwrite was refused](../bugs/D1-overwrite-erases-appends.md), as was a `TRUNCATE` after as many inserts. The same check could stop a stream that replaces its table.
- [PyIceberg's first append](../bugs/A9-two-upserts-of-a-new-key.md) was refused for another's, if the table's own limit on the time for retries had passed.
- A table property that let loads check fewer imported files is gone. No fix needed it, and it brought the bug back.

**Found and left.** With the cache on, a statement that fails by a conflict can be refused at its second run too: 4 of 119 beside another writer. Each third run passed.
PyIceberg's [listings of all snapshots](../bugs/pyiceberg-cannot-list-all-snapshots.md) raise. Polars' `sink_iceberg`, which is not offered, is refused for a snapshot property of its own. Its `write_iceberg` passes.

**Held.**
- 410 random statements of a real Spark in one thread, set up in five ways, between native writes, restores and compactions. No result was wrong. With no cache none was refused, and with it no refusal for the cache came twice.
- PyIceberg's first append beside another's, with properties, a new column or a second append in its transaction. Its deletes beside steady appends. DuckDB's inserts and transactions beside them.
- Of the engines' ordinary writes only Spark's carry `app-id`, beside `iceberg-version`.

**The changed tests.** Those of Spark's races only gained cases, and a cache that cannot lapse. The test of 300 imports had lost the load which shows that a touched file passes before another is rewritten. It has that again.

**Not attacked.** Trino, and dates that are ahead beyond their two tests.
