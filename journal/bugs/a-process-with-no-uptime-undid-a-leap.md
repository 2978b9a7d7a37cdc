# A process with no uptime made others forget a leap of the clock

**Found by** an independent test of the fix for machines with no uptime, run by a model.

**Showed.** A later vacuum on the same machine expired history early.

**Cause.** That process's note made the real start of the machine look like a clock that was set back.

**Fix.** Such a note never lowers what is in doubt.

**Test.** `a_process_that_is_told_no_uptime_undoes_no_leap`.

**Cost.** None.
