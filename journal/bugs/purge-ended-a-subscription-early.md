# A subscription ended normally with commits missing, once its table was purged

**Found by** an independent test of pipelines, run by a model.

**Showed.** A subscriber that was three appends behind got no rows, and the `NotFoundError` that follows all changes.

**Cause.** A purge ignored places, and a purged log gives the same error as a drop.

**Fix.** A purge waits for places as expiry does. A subscription that finds its table purged before it has seen the drop gets `ExpiredError`.

**Test.** `a_purge_waits_for_a_place_and_never_passes_for_the_end_of_the_changes`.

**Cost.** A lagging name delays a purge by up to its hold. A subscriber that had every row but slept through the purge also gets `ExpiredError`.
