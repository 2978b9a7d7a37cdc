# Widening a column to a list panicked

**Found by** an independent test of the connectors, run by a model.

**Showed.** `ALTER TABLE t MODIFY legs ARRAY<BIGINT>` in Flink failed with a panic of the core.

**Cause.** `Alteration.widenColumn` sent a list with no child through Arrow's C interface.

**Fix.** It refuses a nested type, to which no column can widen.

**Test.** `SqlTest.whatWouldHaveNoEffectIsRefusedByName`.
