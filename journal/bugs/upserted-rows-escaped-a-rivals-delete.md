# A job's rows escaped the delete of a transaction that it yielded to

**Found by** an independent test of upkeep, run by a model.

**Showed.** The job yielded in `a` to a transaction that also ran `delete('id > 1')` in `b`. Its upsert of id 2 in `b` stayed, which neither order gives.

**Cause.** Only rows whose keys were not claimed were weighed against a condition, but a condition claims only the keys that it finds.

**Fix.** Such a transaction's delete, update or merge refuses the job in any table to which the job writes rows.

**Test.** `test_claimed_rows_do_not_escape_the_condition_of_a_rival`, and the two after it.

**Cost.** The log has no conditions, so the job is also refused if its rows would not have matched.
