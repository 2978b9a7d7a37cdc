# A name that subscribed again after a drop missed the commits before it

**Found by** an independent test of the core, run by a model.

**Showed.** `subscribe(name=)` on an open handle raised `NotFoundError` at once, which is the normal end after all that came before. `unsubscribe` was refused too.

**Cause.** The name's record was read by the call that refuses a dropped table.

**Fix.** A dropped table still gives the records that it has, and refuses only a new name.

**Test.** `test_a_name_that_subscribes_again_gets_what_came_before_a_drop`.

**Cost.** None. A process with no handle must first undrop the table, since its name is gone.
