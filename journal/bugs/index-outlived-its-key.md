# A replace by a table with no key left the old key index for ever

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** The hash of an erased key was still in the bucket after 400 days.

**Cause.** The sweep passed over any table with no key, which was right only while a table could not lose its key.

**Fix.** It passes over only a table that has never had a second definition.

**Test.** `the_index_goes_once_a_replace_has_taken_the_key_away`.

**Cost.** One more listing in each vacuum of an altered table with no key.
