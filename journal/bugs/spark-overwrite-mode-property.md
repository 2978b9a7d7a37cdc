# A table's `partitionOverwriteMode` was ignored

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** A table was created with that option set to `dynamic`, and `INSERT OVERWRITE` emptied its other partitions.

**Cause.** It was stored as a property, which no write looked at.

**Fix.** Such a table refuses an overwrite that is not dynamic, unless the write itself gives the option.

**Test.** Spark's `UsageTest.aPropertyThatAsksForDynamicOverwritesIsNotPassedOver`.
