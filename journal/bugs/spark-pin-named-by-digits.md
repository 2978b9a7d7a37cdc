# Spark read a pin that was named by digits as that version

**Found by** an independent test of engines, run by a model.

**Showed.** The pin `2` held version 1, and `VERSION AS OF '2'` gave version 2.

**Cause.** Spark passes a number and a name alike as text.

**Fix.** Digits that name a pin of another version are refused.

**Test.** Spark's `ReadsTest.aPinThatIsNamedByDigitsIsNotTakenForThatVersion`.

**Cost.** A read of a version also looks for a pin.
