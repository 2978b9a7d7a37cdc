# Two engines' upserts of one new key were both saved

**Showed.** The key was then in two rows.

**Cause.** An upsert that finds no row arrives as an append, which claimed nothing unless a table property said so.

**Fix.** On a table with a key, every engine's append claims its keys, and the property is gone. `inserts` marks such a change, so that it conflicts only by key.
The log cannot tell which keys a restore or an overwrite brought, so after a refusal the catalog looks for the keys in the latest version, and goes on from there if none is there.

**Test.** `test_an_append_is_refused_only_for_a_key_that_came_meanwhile`, `test_of_two_engines_that_upsert_a_new_key_one_is_refused_however_it_retries`, `pairs_conflict_for_the_documented_reason_in_either_order`.

**Cost.** A new field in the format. An engine's true append is refused if another write of the same key came since its load. It can refuse a racing restore, and an overwrite whose new keys' bounds overlap its own.
On a table with no key, two overwrites that each found nothing are still two appends, unless they set `ledgerline.replaces`: the requests are the same.
