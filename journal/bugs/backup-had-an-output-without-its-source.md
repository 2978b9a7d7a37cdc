# A backup had a subscriber's output without the commit that it consumed

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** The source's committer had a clock that was a second fast. After a takeover, the subscriber got `ExpiredError`.

**Cause.** Only times tied a place to the commit that it names.

**Fix.** `backup/round/places.rs` finds the places that are ahead of their staged sources. The cut's time is raised to their commits', and if that is not enough there is another cut.

**Test.** `a_round_that_has_a_subscribers_output_has_the_commits_that_it_consumed`.

**Cost.** A round makes one more cut if an output that has moved holds a place which its source no longer records.
