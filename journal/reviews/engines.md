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
