# Two engines' upserts of one new row were both saved in a table with no key

**Found by** an independent test of what the documents admitted, run by a model.

**Showed.** Two upserts by PyIceberg, or two of Spark's merges, each found no row and inserted it.

**Cause.** Each arrives as an append, and with no key it claimed nothing.

**Fix.** The catalog compares the new rows with what the job has missed, and looks last while the commit holds its place in the log (`crates/iceberg/src/write/keyless.rs`). Java clients report their scans, so their merges are known whatever they go by. For the rest, the first columns stand for the key. [The rules](../../spec/catalog.md#tables-with-no-key) have both.

**Test.** `test_a_merge_doubles_no_row_of_a_table_without_a_key` with Spark, `test_two_upserts_of_one_new_row_conflict_though_the_table_has_no_key` and `test_of_upserts_through_two_catalogs_at_one_moment_one_is_saved`.

**Cost.** Two true appends that begin with the same new values now conflict. In debug builds on a busy machine, over three alternate runs, an append by PyIceberg went from 0.19-0.25 s to 0.31-0.42 s. Sixteen threads took 17-19 s for 64 appends, against 10-12 s, and a native append beside them took 0.43-0.52 s at the median, against 0.15-0.16 s. Its worst was 3.8 s until a server let only two commits to a table hold a place at once, and is now 1.5 s. `ledgerline.blind-appends` spares a table all of this.

**Since then** the catalog [compares no rows](../catalog-guesses-nothing.md).
