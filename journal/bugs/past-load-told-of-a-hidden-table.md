# A load at a time told that a hidden table had had the name

**Found by** an independent test of grants and lent keys, run by a model.

**Showed.** For a user who could read today's table of that name, the two 404s differed.

**Cause.** If the name had no holder then, the request was judged by today's table and got a fuller error.

**Fix.** It is judged only by the holder at that time.

**Test.** `test_a_load_at_a_time_does_not_tell_that_a_hidden_table_had_the_name`.

**Cost.** A user is no longer told that its table is younger than that time.
