# A read at a past time changed, for the handle that began the lake

**Found by** an independent test of commits, run by a model.

**Showed.** Beside a relay and a slow rename, a snapshot at a past time lacked a table, and later had it.

**Cause.** The handle had cached the empty lake's head, which no read through a relay replaces. So it took the lake for absent, and did not close the time.

**Fix.** An empty head is read again before it is believed.

**Test.** `test_a_read_at_a_past_time_is_repeatable_for_the_handle_that_began_the_lake`.

**Cost.** One more look for a past read in a lake that seems empty.
