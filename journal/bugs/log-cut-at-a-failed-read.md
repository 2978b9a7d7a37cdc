# One failed read while a store node started erased saved writes

**Showed.** A store of one node was started while 3 reads in 100 failed. It came up healthy, and called all 30 saved keys absent.

**Cause.** raft-engine cuts its newest files wherever a read fails. The trial opening of [D27](D27-damaged-log-cut-in-silence.md) had passed, and nothing watched the real one.

**Fix.** The real opening may make only the cuts that the trial asked for. Any other is an error, and the node starts again.

**Test.** `a_log_that_reads_badly_just_after_its_trial_is_not_cut`.

**Cost.** None.
