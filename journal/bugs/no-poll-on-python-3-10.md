# Every poll failed on Python 3.10

**Found by** an independent test of stopped jobs, run by a model.

**Showed.** `poll` raised `AttributeError` on the oldest Python that we support.

**Cause.** The [fix of an interrupted poll](an-interrupted-poll-dropped-its-batch.md) used `operator.call`, which came with 3.11. The tests and mypy ran as 3.11.

**Fix.** `itertools.starmap` makes the call, also with no bytecode in between.

**Test.** mypy now checks against 3.10, and reports the old line. A poll was also run on 3.10.13.

**Cost.** None.
