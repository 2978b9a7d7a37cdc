# A relay that was slow but answered kept its logs, and held up all transactions

**Found by** runs of `fleet` on separate machines, and then an independent test of limits, run by a model.

**Showed.** With one relay of four stopped for 270 ms in every 300, the median append to the hottest table took 503 ms, though its own relay was sound. With that relay frozen outright it took 66. Under more load, commits took up to 15 s.

**Cause.** A relay was left only if it was silent, or if its puts had stalled. Transactions keep one order in all their tables, so they all waited for those that touched it.

**Fix.** A relay that is far slower than its peers, through no load of its own, [stands aside](../slow-relays.md).

**Test.** `a_sick_relay_hands_its_logs_over_within_seconds_and_takes_them_back_when_well`, and on real processes `test_transactions_leave_a_relay_that_is_slow_but_answers`.

**Cost.** An answer to a ping is about 60 bytes longer. The peers carry a relay's share for at least 30 s.
