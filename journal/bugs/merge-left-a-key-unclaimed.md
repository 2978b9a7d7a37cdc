# A merge that inserts did not claim the keys whose rows it left alone

**Showed.** `WHEN MATCHED AND t.kg > 50 THEN DELETE WHEN NOT MATCHED THEN INSERT` was saved after an upsert that gave that key 70 kg, and the row stayed. A plain delete is refused there, and `spec/conflicts.md` says that a merge is.

**Cause.** A merge that inserts every row that it does not match was taken to write every key that it looks for.

**Fix.** That is assumed only if it also changes every row that it matches.

**Test.** `test_a_merge_that_inserts_claims_the_keys_whose_rows_it_leaves_alone`.

**Cost.** Other merges, those that only insert among them, run their source twice. They are refused by a racing write that claims a key which they only looked at.
