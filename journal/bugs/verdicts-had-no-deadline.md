# A reader's search for verdicts had no deadline

**Found by** an independent review of the code, run by a model.

**Showed.** It was not reproduced. Four loops in `log/src/read/verdicts.rs` began again whenever the logs had moved on.

**Cause.** Each round was bounded, but their number was not.

**Fix.** They fail with `UnavailableError` one patience after their first round.

**Test.** `rounds_end_one_patience_after_the_first` tests the rule alone. No schedule was found that keeps one of the loops going.

**Cost.** None.
