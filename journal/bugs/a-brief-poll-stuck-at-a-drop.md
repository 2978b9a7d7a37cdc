# A subscriber that polled briefly stopped for good at a drop

**Found by** an independent test of the core, run by a model.

**Showed.** With a store that answers in 20 ms, `poll(0.02)` gave `None` for ever after a drop, even one that was undone.

**Cause.** Each timeout cancelled the read that asks whether the drop still stands, and the next poll began it again.

**Fix.** That read has a task of its own, as the fetch of commits has, and its answer is kept until the caller is told.

**Test.** `test_a_subscriber_that_polls_briefly_gets_past_a_drop`.

**Cost.** None.
