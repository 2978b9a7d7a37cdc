# After a repair, a named subscriber skipped new commits

**Found by** a review of the design, and then an independent test of the operator's tools, each, run by a model.

**Showed.** The source lost two versions that had been consumed. The two new commits that got their numbers were never given.

**Cause.** A place was a bare version.

**Fix.** It also has the commit's time, and another time gives `ExpiredError`. `repair` names such subscribers, marks a place that has no time, and restores a lost record from the output.

**Test.** `test_subscribers_after_losses.py`.

**Cost.** A second offset for each place. A follower that is behind its head's recent commits also finds the view at its place.
