# A restore, or a name that passed to another column, stopped a Flink sink for good

**Found by** an independent test of the connectors, run by a model.

**Showed.** After a restore took back a column that the job never wrote, it failed, and so did every job from its checkpoint.

**Cause.** The checkpoint held staged files of a revision that the table now refuses, and the sink could only send them again.

**Fix.** After a refusal, `Destination::restage` writes those rows again by the latest columns. For a name that has passed, it does so only once the job has been planned again. The sink's state now has the columns that each batch was staged for.

**Test.** `ResumingTest.sinksGoOnAfterRestoresOfOtherColumns` and `sinksThatArePlannedAgainGoOnAfterNamesHavePassed`.

**Cost.** Until such a job is planned again, the JobManager writes each of its files a second time. An older release refuses the new state.
