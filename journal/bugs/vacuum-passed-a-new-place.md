# A vacuum that was under way expired a place that had just been saved

**Found by** an independent test of pipelines, run by a model.

**Showed.** `subscribe` succeeded, and every poll got `ExpiredError`.

**Cause.** The cleaner read the places once, and the committer compared its fence with none.

**Fix.** A fence has a checksum of the subscribers that it weighed, and is refused if there are others. A new name behind the fence is refused.

**Test.** `of_a_new_name_and_a_vacuum_that_would_pass_it_one_is_refused`.

**Cost.** No request. A refused vacuum leaves its work to the next.
