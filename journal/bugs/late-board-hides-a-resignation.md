# A late copy of a board hides its leader's resignation

**Found by** an independent review of changed tests, run by a model.

**Showed.** In simulated time, an inbox's last boards landed again just after its leader had resigned. The next commits then took up to 2.6 s on 24 seeds, against 0.6 s without the copies. None was lost or doubled.

**Cause.** A resignation was once written twice. Since boards go round a ring, it goes to the fixed key only once, and its test was replaced by one of a slow put. Boards are not hedged, so only a put that seems to fail and lands later can hide it.

**Open.** Some stores let a key be overwritten only once a second. So a second resignation would have to come a second later, and every leader would have to stay that long, even one that is closing. That was not built.

**Test.** `a_resignation_outlasts_a_late_copy_of_the_board_before_it` is expected to fail. `late_copies_of_a_resigned_leaders_boards_delay_commits_no_longer_than_their_promise` bounds the harm at the 4 s for which a board is believed.
