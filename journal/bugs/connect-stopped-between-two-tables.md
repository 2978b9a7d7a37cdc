# Connect stopped while a name passed from one table to the next

**Found by** an independent test of Kafka Connect, run by a model.

**Showed.** A table was renamed, and another took its name four seconds later. The task had failed by then.

**Cause.** Each commit looks up the name, and a missing table was always fatal.

**Fix.** For a name that the task has found before, `TableNames` has the records read again for 30 seconds. A name that it never found fails at once.

**Test.** `TaskTest.recordsWaitForTheNextTableToTakeTheName`.

**Cost.** A task whose table is dropped fails 30 seconds later.
