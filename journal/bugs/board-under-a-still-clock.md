# A leader whose clock stood still wrote no more boards, and could not close

**Showed.** Seed 72059793061883624 of the simulation broke `progress`: a writer's `close` had not returned four minutes after the faults had ended. No commit was lost.

**Cause.** A leader wrote one board in each tick of its clock. A process's time never goes back past a fence that it has seen, so after the store's dates had been ten minutes behind, it stood still.
The last boards, which say that the leader has resigned, were then never due.

**Fix.** A board is also due one second after the last, by the steady clock. That is still no more than one write of a key a second.

**Test.** `a_leader_whose_clock_stands_still_writes_a_board_each_second_until_it_has_resigned`.
