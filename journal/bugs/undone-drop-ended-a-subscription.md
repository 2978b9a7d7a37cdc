# A subscription ended at a drop that had been undone

**Found by** an independent test of pipelines, run by a model.

**Showed.** It polled during the drop and got only rows. After the undrop, its next poll raised `NotFoundError`.

**Cause.** It asked whether the drop stood when it fetched that commit, and not when it came to it.

**Fix.** It asks each time that it is about to report the drop.

**Test.** `a_subscription_goes_on_once_a_drop_is_undone`.

**Cost.** A read of the head for each such poll.
