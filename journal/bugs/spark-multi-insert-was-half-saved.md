# A Spark statement with several INSERTs was saved table by table

**Found by** an independent test of the connectors, run by a model.

**Showed.** `FROM inbox INSERT OVERWRITE inbox ... INSERT INTO archive ...` failed in its second write. The first was saved, so the rows were in neither table.

**Cause.** Spark runs a union of write commands, and each commits alone.

**Fix.** Such a statement is refused as it is analyzed, if any of its targets is a lake's table. Its edits cannot be staged into one transaction from Java.

**Cost.** No such statement runs any more.

**Test.** `WaysToWriteTest.aStatementWithSeveralInsertsIsRefused`.
