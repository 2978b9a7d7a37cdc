# `repair` left a drop torn

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** A table's log lost its part of a drop. After a repair that reported success, the table was neither listed nor among the dropped ones.

**Cause.** Repair copied changes of names from the tables to the lake log, but never the other way.

**Fix.** `repair/namings.rs` gives a table each drop, undrop and rename that only the lake log has.

**Test.** `a_repair_of_any_lost_tail_leaves_all_whole_but_what_is_given_up`, on 240 seeds.

**Cost.** None outside a repair.
