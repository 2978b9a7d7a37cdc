# A Flink job that was refused for its MIN or MAX could not restore its savepoint

**Found by** an independent test of the connectors' fixes, run by a model.

**Showed.** A job of `7a2b1bb6` with `MAX(id)` was [refused](flink-extremes-of-a-key-ignored-deletes.md). With the hint that the error named, Flink could not map its savepoint.

**Cause.** With old rows the plan has no `ChangelogNormalize`, so the operators get other ids. Its aggregate also needs every value, where the saved one has only the best.

**Fix.** With `scan.old-rows` set to `false` the job keeps its plan, and its state fits. That plan is right while no row is lost, so a `Guard` on the `ChangelogNormalize` fails the job at the first delete, ahead of the next checkpoint. The job must then start afresh with old rows. The refusal gives both ways.

**Test.** `ExtremesTest.refusedJobsGoOnFromTheirSavepointsUntilRowsAreLost`, and the tests of kept plans beside it. Savepoints and checkpoints that the jar of `7a2b1bb6` had taken were also restored, with a lake's sink and with another connector's.

**Cost.** Any delete stops such a job, even that of a row which is not the best.
