# Two Spark threads lost an update if their table was cached

**Found by** an independent test of the fixes to the connectors, run by a model.

**Showed.** After `CACHE TABLE`, two threads of one session each read a counter and wrote it back one higher. Both landed, and the counter rose by one. Without the cache, one was refused.

**Cause.** A read was held against the thread that had planned its scan, which for a cache or a checkpoint is the one that made the copy.

**Fix.** It is also held against the thread that planned the query's last stage, which is the one that asks for the rows.

**Test.** `DriverReadsTest.aThreadAnswersForItsLookAtAnothersCache`.
