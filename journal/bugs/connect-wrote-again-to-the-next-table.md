# Connect wrote a record to a table, and again to the next with its name

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** While one of a task's tables had no name, the other saved a record, and was then rotated. Both it and its successor had the record.

**Cause.** A failed commit takes every partition back to the group's offset, and the new table had no offsets by which to skip the record.

**Fix.** A task remembers how far each name's last table had got. A task that starts after the rotation finds that table [by the group's metadata](../connects-consumer-group.md).

**Test.** `TaskTest.recordsThatComeAgainAreNotWrittenToTheNextTable`. `OffsetsTest.theNextTableGetsSavedRecordsOnlyIfAsked` has the crash.

**Cost.** One more look-up in a map for each record.
