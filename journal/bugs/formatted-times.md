# `to_timestamp` with a format dropped an hour or a zone

**Showed.** `to_timestamp('2027-01-05 17', '%Y-%m-%d %H')` was midnight, and so was a time on a clock of twelve hours with no `%p`. A zone after a bare date was ignored.
A time that the zone of `%Z` skips or repeats was taken for UTC, and [after 2099](summer-time-after-2099.md) that zone kept no summer time. `to_unixtime` and the other `to_timestamp`s did the same.

The first fix left the rest to DataFusion, which still dropped a zone with no space before it, an offset of over a day, a zone if the format ended in a space, and a time with a fraction but no seconds.
`to_timestamp(20270105, '%Y%m%d')` ignored its format, and `to_date` gave the day in UTC, not the one that is written.

**Cause.** Where DataFusion cannot make a whole time of what it has parsed, it tries again without the zone, and then without the time.

**Fix.** We parse the text, set what it leaves out to zero, and read the result as a cast would (`language/zones.rs`). What we cannot read is an error, so DataFusion never guesses.
`to_date` takes the day that is written.

**Test.** `test_sql_functions.py`: `a_formatted_time_keeps_its_hour_and_its_zone`, against DuckDB, and `a_format_s_zone_is_read_as_a_cast_reads_it`, against Python.
For the rest, `no_part_of_a_formatted_time_is_dropped` and the two after it.

**Cost.** Such a text is parsed three times. `%Z` now also takes an offset. A number with a format is refused.
