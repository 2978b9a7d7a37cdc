# A relay whose puts took seconds was left, and then taken back

**Found by** an independent test of overload, run by a model.

**Showed.** While each of a relay's puts took 4 to 9 s, its `/health` went back to 200. Its callers returned, and transactions waited up to 54 s.

**Cause.** A trial gave a put four times the usual time, which the stall itself raised. And any put that succeeded at last ended the stall.

**Fix.** No more than 500 ms counts as usual in a trial. Only a trial that passes ends a stall, unless gets are too slow for one to be made.

**Test.** `stalled_puts::a_relay_whose_puts_take_seconds_is_not_taken_back`.

**Cost.** If everyone's puts stall and then keep taking over 2 s while gets are quick, `/health` says 503 for as long. Callers stay, since their own trials fail too.
