# A log that had just become busy took too many rounds to open

**Found by** the test of a reader's failover, on one of its 24 seeds.

**Showed.** Readers waited 604 ms for the relay that took over from a frozen one. The limit is 600 ms.

**Cause.** The pace in a hint is an average since the checkpoint before. After five quiet minutes it called the log slow, so the relay read 36 segments in five rounds.

**Fix.** If a log that its hint calls slow has young segments that came in quick succession, and goes on, the next round asks for 32 positions.

**Test.** `readers_soon_leave_a_relay_that_its_peer_has_given_up`, unchanged.

**Cost.** Such an opening can make 24 more gets.
