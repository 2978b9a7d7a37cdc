# A reader that had failed then said that it had ended

**Showed.** After `to_batches()` raised, a second `read_all()` gave no rows and no error. So a loop that tries each batch again took a part of the rows for all of them.

**Cause.** Its batches come from a generator, and one that has raised is at its end.

**Fix.** The reader raises at each later read, unless its generator came to the last row.

**Test.** `test_a_reader_that_has_failed_does_not_then_say_that_it_has_ended`.

**Cost.** None.
