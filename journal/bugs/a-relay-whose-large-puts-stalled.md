# A relay whose puts stalled only when large called itself healthy

**Found by** an independent test of servers, run by a model.

**Showed.** Its commits hung, and nobody left it.

**Cause.** Its trials were small, and passed.

**Fix.** Once a segment has been in doubt for 3 s, and no put as large has succeeded, trials have its size, up to 1 MiB. They get 3 s longer, so that a link which is only full passes them.

**Test.** `a_relay_whose_puts_stall_only_when_large_is_left_and_says_so`.

**Cost.** It takes up to 20 s to leave such a relay. Callers of earlier releases do not leave it.
