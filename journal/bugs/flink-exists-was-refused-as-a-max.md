# Flink's uncorrelated EXISTS was refused as if it were a MAX

**Found by** an independent test of the connectors' fixes, run by a model.

**Showed.** `WHERE EXISTS (SELECT 1 FROM r)` was refused with "would ignore deletes" if `r` had a key, ahead of any sink.

**Cause.** Flink plans it as a `MIN` of `TRUE` that does not retract, and the check took every such `MIN` for a wrong one.

**Fix.** A `MIN` or `MAX` of the constant `TRUE` is let through. No delete changes it, and the aggregate deletes its row when its count falls to zero.

**Test.** `ExtremesTest.uncorrelatedSubqueriesNeedNoHint` and `OtherSinksTest.uncorrelatedSubqueriesAreNoMaxima`.
