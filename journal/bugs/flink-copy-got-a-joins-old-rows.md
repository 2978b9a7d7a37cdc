# A plain Flink copy got the old rows that a join beside it needed

**Found by** an independent test of the connectors' fixes, run by a model.

**Showed.** In a statement set, a copy into another connector's upsert sink got a delete and an insert for each update, if an outer join shared its source.

**Cause.** The [mended join](flink-other-sinks-lost-retractions.md) has its source give old rows, and a source gives the same rows to all that share it.

**Fix.** Such a source gives a key that stays as an update. The `ConstraintEnforcer` that Flink puts ahead of every sink with a key then drops the old rows, if the planner meant that sink to get none and no join lies between. No operator is added, so savepoints still fit.

**Test.** `OtherSinksTest.sinksGetNoOldRowsThatOnlyOthersNeed`.

**Cost.** That source takes no checkpoint amid a commit's updates. A sink behind an inner join that shares the source still gets each old row.
