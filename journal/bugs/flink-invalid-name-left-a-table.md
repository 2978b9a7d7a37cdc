# Flink's atomic `CREATE TABLE ... AS` left a table behind if its name was invalid

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** The job ran to its end and failed, and a table called `flink_` and some digits stayed.

**Cause.** The name was first checked as that table was renamed.

**Fix.** The name is looked up, and so checked, as the statement is planned.

**Test.** `ReplaceTest.invalidNamesLeaveNoTable`.

**Cost.** None.
