# A failed change of Connect's offsets doubled rows

**Found by** a review of the connector, by a model.

**Showed.** The group was behind a table, a call to change the offsets failed, and the connector was resumed. The records in between were written again.

**Cause.** Connect has the tables forget their offsets before it changes the group, and does not say whether that worked.

**Fix.** Tables set their offsets aside. A task takes them back if [the group's metadata](../connects-consumer-group.md) shows that nobody has changed it.

**Test.** `OffsetsTest.changesOfOffsetsThatFailDoubleNoRows`.

**Cost.** One more commit for each partition after a change. An offset that an earlier release committed has no metadata, so the old behaviour lasts until that partition's next record.
