# A relay whose puts hung, or failed only for segments, stalled every commit

**Found by** an independent test of servers, run by a model.

**Showed.** While its puts hung or got 503 and its gets worked, each commit took 30 s, and `/health` said 200. So it was if only the puts of segments failed.

**Cause.** The relay made trials only after an outright failure, did not count 503 or silence, and tried only plain puts of a probe.

**Fix.** An overdue put starts trials of its own kind. The relay says which kind has stalled, and a caller leaves only if the same trial succeeds for itself. [The design](../overload.md#stalled-puts) has the reasons.

**Test.** `testing/scenarios/tests/scenarios/stalled_puts.rs`, and `test_a_relay_whose_puts_stall_is_left_and_says_so`.

**Cost.** A timer for each put. During a stall, a get and a put each second from the relay for each kind, and three of each from a caller every five seconds.
