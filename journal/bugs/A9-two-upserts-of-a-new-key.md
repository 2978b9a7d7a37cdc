# Two engines' upserts of one new key were both saved

Tables with no key have [a file of their own](upserts-without-a-key-doubled-a-row.md).

**Showed.** The key was then in two rows.

**Cause.** An upsert that finds no row arrives as an append, which claimed nothing unless a table property said so.

**Fix.** On a table with a key, every engine's append claims its keys, and the property is gone. `inserts` marks such a change, so that it conflicts only by key.
The log cannot tell which keys a restore or an overwrite brought, so after a refusal the catalog looks for the keys in the latest version, and goes on from there if none is there, or [only in rows that were there all along](append-refused-for-an-old-key.md).

**Test.** `test_an_append_is_refused_only_for_a_key_that_came_meanwhile`, `test_of_two_engines_that_upsert_a_new_key_one_is_refused_however_it_retries`, `pairs_conflict_for_the_documented_reason_in_either_order`.

**Cost.** A new field in the format. An engine's true append is refused if another write of the same key came since its load. It can refuse a racing restore, and an overwrite whose new keys' bounds overlap its own.

## Overwrites of an empty range

**Showed.** Two overwrites of one range by PyIceberg were both saved if neither found a row. No order of the two leaves the rows of both. Iceberg's own catalogs refuse whatever has missed a commit, and PyIceberg then looks at its range before it tries again. Ours never refuses an append.

**Fix.** PyIceberg is shown one more data file, the *bait*, which has no rows (`crates/iceberg/src/mirror/bait.rs`). Its scans pass over that, and each of its deletes and overwrites removes it. So an overwrite arrives as one, and conflicts as one.
It is told to look for new rows in its range before it tries again. If it finds none, and its keys are free, the retry passes, so jobs that fill different ranges still all succeed.

**Test.** `test_overwrites_that_matched_nothing_conflict_only_within_a_range`, `test_a_delete_that_matched_nothing_makes_no_version`.

**Cost.** One more put for each version that is loaded, and two a day. PyIceberg lists the bait among a table's files, and no longer warns of a delete that matched nothing. Beside busy upserts such an overwrite needs `ledgerline.replaces`, as any other does.

A transaction that deleted an empty range and then appended to it was still saved twice: PyIceberg checks that by the property for deletes, and was shown only the one for updates. It is now shown both (`test_two_deletes_of_an_empty_range_that_then_append_to_it_conflict`).
We tried to let such an overwrite pass racing changes of other rows at once. Only PyIceberg knows its range, so it would then pass an update into that range too.

A new table has no snapshot to hold the bait. So what PyIceberg sends as a first append conflicts with any racing write. Its own retry then finds the bait, and an append passes, as does an overwrite whose range is still empty (`test_overwrites_of_a_new_table_conflict_only_within_a_range`).
That costs such an append a second attempt. Tables with a key, or with a limit on retries, were at first spared that, and so saved both overwrites. Now a raced first append fails where no retry is allowed (`test_overwrites_of_a_new_table_conflict_though_it_allows_no_retry`).

**Tried.** For a new table, a proxy showed version 0 as a snapshot with the bait. A job that noted its id then failed at its next incremental read, as that snapshot was in no later history. With the snapshot kept there, a scan of it gave the newest rows, since PyIceberg takes the id 0 for none.
Any other id would not be the version, which the documents promise.
