# Relays that had become slower gave each other up again and again

**Found by** a count of pings and calls for news, in simulated time.

**Showed.** Once the round trip to each of twelve relays had risen to 244 ms, they raced each other for as long as that lasted. They lost 220 to 370 races a second, and commits took up to 13 s.
A relay that lost one packet in sixteen gave up its sound peers several times a second, raced them, and told writers that they were gone.

**Cause.** A busy peer gets 70 ms for a ping, or three times its slowest recent one. But a late ping was given up, and so was never measured. The next got more time, and its answer was not counted either, since it came from a suspect. So the time that a peer was given never grew.

**Fix.** Every answer counts. A relay that is given up and answers within a second counts as having taken 350 ms. The first case now settles in two seconds, and its longest commit takes 2.5 s, at a third of that load.

**Test.** `relays_that_all_become_slower_at_once_soon_trust_each_other_again`.

**Cost.** For a few seconds after such a false alarm, a relay that really freezes is left after up to a second, and not 100 ms.
