# Spark gave two reads of `changes` the range of the first

**Found by** an independent test of engines, run by a model.

**Showed.** A union of versions 1 and 2 gave version 1 twice. Options that were given to a temporary view had no effect, so a dynamic overwrite through one replaced the table.

**Cause.** Spark keeps one relation for each name in a statement, and drops a view's options.

**Fix.** `OwnOptions` resolves each such read by itself, and refuses options on a view of a lake's table.

**Test.** Spark's `ReadsTest.eachReadInAStatementHasItsOwnOptions` and `UsageTest.optionsThatAViewWouldDropAreRefused`.

**Cost.** Each read with options loads its table. A read of `changes` needs the extension.
