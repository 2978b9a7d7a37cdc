# With asynchronous state, a Flink join kept rows that had stopped matching

**Found by** an independent test of the connectors, run by a model.

**Showed.** With `table.exec.async-state.enabled`, a sum stayed in the sink after it had passed the limit that it was joined with.

**Cause.** The sink looked for Flink's switch for old rows only in the functions of synchronous operators.

**Fix.** It looks in any operator that has a function.

**Test.** `PlansTest.resultsLeaveJoinsWithAsynchronousState`.

**Cost.** Two rows for each update.
