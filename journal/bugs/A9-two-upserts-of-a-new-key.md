# Two engines' upserts of one new key were both saved

**Open.** Not for keys, but for ranges: two overwrites by PyIceberg that each found no row are both saved, unless they share a key or set `ledgerline.replaces`. Its request is that of an append, which must pass.
`test_two_overwrites_of_one_range_that_matched_nothing_conflict` is expected to fail.

**Showed.** The key was then in two rows.

**Cause.** An upsert that finds no row arrives as an append, which claimed nothing unless a table property said so.

**Fix.** On a table with a key, every engine's append claims its keys, and the property is gone. `inserts` marks such a change, so that it conflicts only by key.
The log cannot tell which keys a restore or an overwrite brought, so after a refusal the catalog looks for the keys in the latest version, and goes on from there if none is there.

**Test.** `test_an_append_is_refused_only_for_a_key_that_came_meanwhile`, `test_of_two_engines_that_upsert_a_new_key_one_is_refused_however_it_retries`, `pairs_conflict_for_the_documented_reason_in_either_order`.

**Cost.** A new field in the format. An engine's true append is refused if another write of the same key came since its load. It can refuse a racing restore, and an overwrite whose new keys' bounds overlap its own.
