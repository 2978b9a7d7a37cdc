# A stage that idled through a restore spoilt its resumed place

**Found by** an independent test of stopped jobs, run by a model.

**Showed.** The stage was still running, with nothing to do, during a restore and `resume`. After a compaction of its source, its name got `ExpiredError` until it was unsubscribed.

**Cause.** It passed the compaction by the place that it remembered. That is saved in its record, so its output could not refuse it, and the record then counted on work that was gone.

**Fix.** A remembered place is not trusted after a restore or a resume of the output. The glance at that table already shows both.

**Test.** `test_a_stage_that_idles_through_a_restore_does_not_spoil_its_place`.

**Cost.** One more read of both logs after each restore or resume.
