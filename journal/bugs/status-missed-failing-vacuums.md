# `status` missed a maintainer that could delete nothing

**Found by** an independent test of servers, run by a model.

**Showed.** Without the right to delete, every vacuum failed and the lake was called well.

**Cause.** An alarm takes two failed visits in a row. A failed vacuum had committed its fence, so it was not due at the next visit, which succeeded.

**Fix.** A vacuum that failed is due until one succeeds.

**Test.** `test_status_tells_of_a_maintainer_that_may_not_delete`.

**Cost.** A failing vacuum is repeated after each backoff.
