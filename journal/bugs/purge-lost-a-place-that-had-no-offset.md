# A purge lost a place whose first transaction had failed

**Found by** an independent test of pipelines, run by a model.

**Showed.** A name's first `done(transaction)` conflicted, and that table was dropped and purged. The name got `ExpiredError`.

**Cause.** The record names the output before the commit, and the purge found places by their offsets. A record could also come to name a table that was purged already.

**Fix.** The output first gets a claim that names the followed table. The purge sends that table a notice, and hands back every record that names the output. See [the design](../places.md).

**Test.** `a_place_outlives_the_purge_of_an_output_that_never_took_its_commit` and `a_record_never_comes_to_name_an_output_that_is_purged`.

**Cost.** A name's first transaction makes up to four more reads of a head, and one more record. An output keeps one writer's name for each table that it has followed, and its purge writes one more record to each.
