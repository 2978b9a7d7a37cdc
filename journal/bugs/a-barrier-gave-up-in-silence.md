# A snapshot at a barrier went by dates beside changes of names

**Found by** an independent test of the barrier, run by a model.

**Showed.** Beside a stream of creates, 4 of 7 pins were out of order. Beside drops it raised `NotFoundError`.

**Cause.** After five tries it gave its last plain snapshot.

**Fix.** It is refused after ten, and a drop only costs a try.

**Test.** `it_is_refused_while_tables_keep_coming_unless_its_own_are_named`.

**Cost.** Such a pin must name its tables.
