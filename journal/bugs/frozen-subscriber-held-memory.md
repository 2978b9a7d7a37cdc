# A frozen subscriber held a copy of a commit in its relay for each subscription

**Found by** an independent test of the servers, run by a model.

**Showed.** With 500 subscriptions in a stopped process, one commit of 900 KB grew a relay by 474 MB.

**Cause.** Each answer was sealed into a buffer of its own, and queued with no limit.

**Fix.** An answer is sealed only once there is room for it (`relay/src/http/unread.rs`), in sessions and posts alike. Every server hangs up on a caller that takes no byte for 20 s, or that leaves a ping of HTTP/2 unanswered for as long.

**Test.** `test_a_relay_keeps_no_copy_of_a_commit_for_each_frozen_subscription`, `callers_that_read_nothing_hold_a_little_each_and_a_fixed_amount_in_all` and `a_caller_that_reads_nothing_is_hung_up_on`.

**Cost.** If 64 processes freeze at once with 4 MiB unread each, other callers get no long answer until those are hung up on.
