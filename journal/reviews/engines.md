# Review of the catalog's fixes

**Found and fixed.**
- [Spark's `TRUNCATE` left old rows](../bugs/truncate-from-a-cached-table.md), and three other ways in which a commit of Spark's that adds no file took or left the wrong rows.
- [A late put hid a client's load](../bugs/late-note-of-a-load.md).
- [Engines' filters missed NaN and -0.0](../bugs/A40-nan-through-engines.md).

**Found or confirmed, and open,** each with a test that is expected to fail: [DuckDB with a fast clock](../bugs/A5-duckdb-saw-half-a-transaction.md),
[two overwrites that matched nothing](../bugs/A9-two-upserts-of-a-new-key.md), and [a misdated upload from an old load](../bugs/D33-engines-uploads-go-early.md).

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
