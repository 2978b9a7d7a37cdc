# The purge of an output lost a subscriber's place

**Found by** a reading of the specification, and an independent test of pipelines, each, run by a model.

**Showed.** After the purge the name got `ExpiredError`, even if it had moved on by `done()`. By the code, a running twin could also save changes again.

**Cause.** Nothing carried the offset out of the table before it was erased.

**Fix.** A purge, and any save, first hands the place in a dropped table back to its record.

**Test.** `a_twin_is_fenced_after_the_output_is_purged` and `a_place_outlives_the_drop_and_the_purge_of_its_output`.

**Cost.** A read of a head and a put for each place. The purge waits while a followed table is damaged.
