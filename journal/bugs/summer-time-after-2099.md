# After 2099, SQL kept no summer time

**Showed.** `TIMESTAMP '2100-07-07 01:30:00' AT TIME ZONE 'America/New_York'` was an hour late, and so was such text with the zone's name when it was stored.

**Cause.** The tables of zones that Arrow uses end with 2099, and the last offset then holds for ever.

**Fix.** A later time is converted as the same day of an earlier year with the same calendar (`language/zones.rs`).
At first that missed `to_timestamp` and `to_unixtime` of a text, and read a late `23:59:60` a second early.

**Test.** `test_sql_functions.py`: `summer_time_goes_on_after_2099`, `a_late_text_is_read_as_an_early_one_is`.

**Cost.** Text is copied once more on its way to a timestamp.
