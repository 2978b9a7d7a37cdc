# Connect wiped a struct's left-out fields, and refused a left-out required column

**Found by** an independent test of Flink and Kafka Connect, run by a model.

**Showed.** `{"size": {"width": 2}}` made the height null. A record that left out a `NOT NULL` column of an existing row was called bad.

**Cause.** The sink had its own copy of the rule for left-out columns, which knew only nullable columns at the top level.

**Fix.** It hands upserts and deletes to the core's `apply` in order, with the paths that each leaves out. `OldRows` finds the records that have no old value for a required field, so that only they are bad.

**Test.** `RecordsTest.streamsLeavePlainRowsWhereverTheyAreCut` and `TaskTest.keysOfEveryTypeFindTheirRequiredValues`.

**Cost.** A commit in which a record leaves out a required value reads its keys' rows once more. The sink still unites a key's successive upserts. Without that, `apply` took 0.4, 1.9 and 16 s for 4,000 rows of one value each, over 20 keys and 10, 30 and 100 columns, in a debug build on a busy machine.
