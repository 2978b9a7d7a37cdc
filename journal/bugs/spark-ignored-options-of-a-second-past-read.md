# Spark ignored the options of a second read of one version

**Found by** an independent test of the Spark connector, run by a model.

**Showed.** Of two reads with `VERSION AS OF 1` in a statement, the second could have any option.

**Cause.** Spark resolves them once, with the options of the first.

**Fix.** `OwnOptions` checks each before it is resolved.

**Test.** `UsageTest.eachReadOfOneVersionHasItsOptionsChecked`.

**Cost.** None.
