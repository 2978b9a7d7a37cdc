# A past time changed for a reader whose clock was behind

**Found by** an independent test of the core, run by a model.

**Showed.** Beside a commit that was on its way, a query of a time that had passed counted one row, and later two.

**Cause.** A time that has yet to come is not closed. A process that has only read judged that by its wall clock alone.

**Fix.** It takes a time for a future one only if the date on the store's last reply agrees. Otherwise it closes that time, which first reads the store's clock from several nodes. If that shows the reply to have been wrong, the read gives the latest version as before.

**Test.** `test_a_past_time_stays_the_same_for_a_reader_whose_clock_is_behind`, and `test_a_time_that_is_to_come_reads_as_the_latest_though_one_reply_is_dated_after_it`.

**Cost.** None for a reader whose clock is right. A slow one that may not write now needs a relay for such a time, as any other does.
