# Order between processes goes by clocks, and two snapshots may disagree on writes that overlapped

**Within a process,** order now holds through every spelling of a lake's address ([A38](../bugs/A38-spellings-of-an-address.md)), and while a whole store is wrong.

**Between processes** it holds beyond the difference of their committers' clocks. [B11](../bugs/B11-order-between-processes.md) has the fix that was built, and why it was not kept.

**Writes that overlapped** have no order, so a snapshot with either one alone has left out nothing that came before. That two readers agree on an order all the same is what serializable means,
and a reader gets it by choosing that level. The simulation's `serializable_readers` checks it. Two snapshots at past times that have been closed agree too, since both go by the dates.
