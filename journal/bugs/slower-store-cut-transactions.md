# A slower store cut transactions out of all proportion

**Found by** the benchmark.

**Showed.** With every request 400 ms slower, 1,500 transactions a second became about 70, in simulated time.

**Cause.** Each transaction of over 600 ms cost the coordinator a turn, down to 128, whatever had made it slow.

**Fix.** A transaction is slow only if it takes four times as long as it does among the fewest. [The design](../overload.md#a-coordinators-turns) has the figures.

**Test.** `testing/scenarios/tests/scenarios/slow_stores.rs`, and `transactions_keep_their_rate_when_the_coordinators_link_is_full`.

**Cost.** On a full link, a transaction holds up its tables for up to 1.2 s before turns are shed, and not 0.6.
