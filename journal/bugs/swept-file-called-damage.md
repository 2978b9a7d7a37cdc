# A late transaction was told that a sound table is corrupt

**Showed.** In [a run under faults](../reviews/promises.md), a transaction that was frozen past its grace read its own write, and got `CorruptError`.

**Cause.** Cleanup had rightly taken its file. The table's fence tells that from damage, and when the read of the fence timed out, its error was dropped.

**Fix.** That error is given. No other place that explains a missing file drops one.

**Test.** `test_an_outage_does_not_make_damage_of_a_late_transaction_s_swept_file`.

**Cost.** None.
