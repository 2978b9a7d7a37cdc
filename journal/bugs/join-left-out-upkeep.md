# A transaction's join read a table from before an acknowledged compaction or resolve

**Showed.** In the simulation, a transaction that joined a second table got its version 2, though version 3 had been acknowledged before the transaction began. Version 3 was a resolve, so the rows were the same.

**Cause.** To fit the first table, the second was read at an earlier time whenever that left out no change of rows. Upkeep could be left out, which P5 does not allow.

**Fix.** If the earlier time would leave out only upkeep, the later version fits just as well, and is kept.

**Test.** The checker of P5, in `so_too_with_changes_by_key_and_their_resolvers`.

**Cost.** None.
