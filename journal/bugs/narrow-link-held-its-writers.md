# A relay with a narrow link held writers who would have done well elsewhere

**Found by** an independent test of overload, run by a model.

**Showed.** With a relay's link limited to about 100 kB a second, 100 commits a second fell to none for 5 to 10 s. Beside a healthy relay they stayed at 65.

**Cause.** A busy relay wrote beacons whenever its own requests were slow. They kept its callers, and brought back those who had left, however little it could carry.

**Fix.** Those beacons are taken back, and no beacon is dated ahead. A relay cannot tell whether its callers would do better elsewhere. A handle whose puts are mostly slow still sends no copies.

**Test.** `full_links::a_relay_whose_link_is_far_too_narrow_does_not_hold_its_writers`.

**Cost.** Transactions at twice what their coordinator's link carries can leave it and race again. Of four seeds, 44 writers did so on one, and another saved 1 a second in place of 25. `transactions_keep_their_rate_when_the_coordinators_link_is_full` is expected to fail.

So is one seed of six in `slow_stores.rs`, where a store that is 1 s slower leaves 59 transactions a second, and the test demands 71. Its cause is not known. The beacons probably only shifted its random numbers, in which case the coordinator's turns met that limit by luck.

`crates/relay/tests/full_link.rs` overfills a throttling proxy on real sockets. Every transaction is saved once, but all 16 writers left the relay in each of 20 runs, so its second test is expected to fail. Only calls cross that proxy, and not the relay's requests to the bucket.

**Since then** [the rule for overload](../one-rule-for-overload.md) has mended all of these, and none of the tests is expected to fail.
