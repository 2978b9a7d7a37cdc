# A trim passed for a lost segment

**Found by** the simulation, in one of about 11,000 seeds.

**Showed.** A reader of an old part of a sound log was told that a segment was missing, and to run `ledgerline repair`.

**Cause.** A replay that stops short of the head reads one more segment, to show that its run is the true one. It read the floor beside that get, and not after it. The get was held up for 2 s, in which cleanup published a floor and trimmed the log.

**Fix.** Before it calls the log corrupt it reads the floor again, as R1 demands, and so raises `Expired`. The two other places that read a floor beside such a check already did.

**Test.** `a_reader_of_history_whose_one_request_is_late_finds_it_expired_and_not_corrupt`. The older tests of that kind freeze a whole process, which delays the floor's read too.

**Cost.** One more get, only on the way to that error.
