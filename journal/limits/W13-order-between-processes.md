# Order between processes goes by clocks, and two snapshots may disagree on writes that overlapped

**Within a process,** order now holds through every spelling of a lake's address ([A38](../bugs/A38-spellings-of-an-address.md)), and while a whole store is wrong.

**Between processes** it holds beyond the difference of their committers' clocks. [B11](../bugs/B11-order-between-processes.md) has the fix that was built, and why it was not kept.

**A barrier** closes that window for the latest snapshot: `crates/commit/src/barrier.rs` has the argument, and `testing/scenarios/tests/scenarios/barriers.rs` the test. The command `pin` uses one [where it can](../pins-of-many-tables.md). Other reads do not unless asked,
since a reader would then need the right to write, and a slow one would hold up a hot table's writers. A barrier cannot order a past time.

**Writes that overlapped** have no order, so a snapshot with either one alone has left out nothing that came before. That two readers agree on an order all the same is what serializable means,
and a reader gets it by choosing that level. The simulation's `serializable_readers` checks it. Two snapshots at past times that have been closed agree too, since both go by the dates.
