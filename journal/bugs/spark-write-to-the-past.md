# A delete from Spark's view of an old version emptied the table

**Found by** an independent test of engines, run by a model.

**Showed.** It took rows that the view did not show.

**Cause.** No write asked whether its table was of the past.

**Fix.** Every such write is refused.

**Test.** Spark's `UsageTest`.

**Cost.** None.
