# A commit that one catalog refused was saved by another

**Showed.** A catalog froze with a commit in hand. A second refused the copy that it got, and the first then saved it.

**Cause.** The second saw that no copy was saved yet, and did nothing to stop one.

**Fix.** Before any 4xx for a commit with a snapshot, the catalog logs a `bar` of that attempt's idempotency key, and looks again. The log refuses a barred key. A bar waits for a queued part with the key. The engine's next attempt has another stamp, and passes.

**Test.** `test_a_commit_that_one_catalog_refused_is_not_saved_by_another`, `a_bar_stops_one_attempt_and_not_the_next`, `a_bar_waits_for_the_verdict_on_a_part_with_its_key`. The simulation's seeds from 2^40 race a bar with a commit, and catch the mutant `engine-bar-is-ignored`. They do not catch a bar that passes a queued part, which only a third catalog would see.

**Cost.** A new record in the format. Each refusal takes one, and the state remembers it for the grace period. If it cannot be written, the engine gets a 500.
