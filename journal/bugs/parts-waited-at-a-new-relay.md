# Parts waited 400 ms at a relay that had just joined

**Found by** `failover::a_relay_opens_busy_logs_before_it_joins_and_no_transaction_waits_half_a_second`, when an unrelated change shifted its random numbers.

**Showed.** On one of its 24 seeds a transaction took 680 ms. On 200 seeds, five had one over the limit of 499 ms, all within half a second of the join. So the test had been passing by luck, with about even odds.

**Wrong guesses.** That it was the tail of the store's latency: the slow calls came in bunches. That the new relay waited for verdicts, or for a proof of rights: its committer had no request at all, and then got sixteen in one instant.

**Cause.** A part waits up to 400 ms for the one that its coordinator sent before it. If that one went to the old relay, the new relay finds it in the log. But it looked up only the predecessor of the part that had come first.
If calls had overtaken each other, that predecessor was itself waiting, and in no log.

**Fix.** It also looks up the start of that chain.

**Test.** The same. On the 200 seeds no transaction now takes over 450 ms.

**Cost.** One walk along the waiting parts, only while some are waiting.
