# A console called itself unwell when the lake's log was damaged

**Found by** an independent test of servers, run by a model.

**Showed.** Its `/health` gave 503, so a supervisor would restart the console that shows the damage.

**Cause.** Damage was counted as no answer from the bucket.

**Fix.** It counts as an answer, in the console, the catalog and the maintainer.

**Test.** `test_a_console_is_healthy_though_its_lake_is_damaged`.

**Cost.** None.
