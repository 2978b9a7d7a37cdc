# An engine's append was refused for a key that was there all along

**Showed.** Under faults, PyIceberg appended two keys, of which the table already had one. A racing delete named the other, which had no row, and the append was refused.
Any racing restore did the same. With no rival it was saved. [The fix of A9](A9-two-upserts-of-a-new-key.md) caused it.

**Cause.** After the log's refusal the catalog asked whether the latest version has any row with one of the keys, and not whether such a row came meanwhile. So it did for a retried overwrite of an empty range.
The check of Spark's cached tables had a rule of its own, by the ids of files' rows. It took an old row for new once it was compacted with a new one, and a restored row for old, so that **its key was doubled**.

**Fix.** They share one rule (`Insert::old_rows`). A row is old if its id is older than the engine's load, and it was live just before each restore since. Any other row with one of the keys refuses the write.
If the version loaded has expired, no row is old. That holds though a pin keeps it, as the log has forgotten the restores after it.

**Test.** `python/tests/test_iceberg_old_keys.py`. `test_an_append_is_not_refused_for_a_key_that_was_there_all_along` shows the bug. A Spark that caches is now refused.
`test_an_upsert_of_a_new_key_is_refused_however_the_rivals_row_came` and `test_an_upsert_of_an_expired_version_is_refused_if_its_key_is_there` keep A9 closed.

**Cost.** After such a refusal the catalog also reads the list of files of the version loaded, and the live row ids before each later restore. It no longer reads the keys of files that hold only old rows.

**Tried.** Row ids alone are not enough, since a restore brings back old ones. Nor is a comparison with the version loaded: an engine may have read a later one, which lacked the row.
Without the check for expiry, a pinned version let a restored key be doubled.
