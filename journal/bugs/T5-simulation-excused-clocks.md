# The simulation excused wrong clocks and pauses

**Showed.** `erased` skipped every key set under a wrong clock, `goes_by_bounds` compared no bounds, retention was judged by commits' own dates, and no store was ever a few minutes behind.

**Cause.** Each excuse stood in for a limit of the system ([D14](D14-lifetimes-end-early.md), [S7](S7-named-far-ahead.md)), or was simply loose.

**Fix.** Key sets must go under any clock. A refusal by bounds needs the two spans of keys to meet. Retention is judged from the true time of landing. A machine may be 20 s or 10 minutes off, and the whole store, or every reply to one process, that far behind.
Those last take half of the seeds in which every reply to one process was hours off. In them a commit may be dated as early as the store is, if its own segment records that doubt, and only such a commit has that much more slack in its order between processes ([B11](B11-order-between-processes.md)).

**Test.** The mutants `erase-misdated-set-stays` and `behind-r13-pause-counts`.

**Cost.** None. Still not simulated: a steady clock that stands still, and a whole store that is minutes ahead. Scripted tests have both.
