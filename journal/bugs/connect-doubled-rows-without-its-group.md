# Without its group, Connect doubled rows by default

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** An offset was set forward, the group expired, and the table got the whole topic again. After a rename and an expiry, the new table got all the records of the old one.

**Cause.** With `earliest`, only the group had the offset that was set, and the id of the renamed table.

**Fix.** [A copy of the group in the lake](../connects-consumer-group.md#a-copy-of-the-group-that-was-not-kept) fixed this, but lost records in other ways. It ended when [the start became a setting, and tables kept what was set](../connects-start.md).

**Test.** `LostGroupTest.offsetsThatWereSetForwardHoldByDefault` and `theNextTableGetsNoRecordOfTheRenamedOneUnasked`.
