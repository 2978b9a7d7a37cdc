# A fresh copy of a lake was given its original's tables

**Found by** an independent test of the admitted bugs, run by a model.

**Showed.** A reader of a copy at the original's endpoint got version 2 and three rows, where the copy had version 1 and one row.

**Cause.** A relay was spared its echo if the addresses agreed and the caller's roster was under 30 s old.

**Fix.** A reader always asks for the echo, and believes no relay without one. Relays of the previous release give it when asked so.

**Test.** `testing/sim/src/actors/crowd.rs`.

**Cost.** A process's first read through each relay waits for one shared put, and makes one more get.
