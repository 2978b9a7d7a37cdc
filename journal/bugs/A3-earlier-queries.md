# Python runs only a script's last query

**Showed.** `BEGIN; SELECT 1 / 0 ...; DELETE ...; COMMIT` committed.

**Cause.** Queries are lazy, and each earlier answer was dropped unread.

**Fix.** Each is run to its end before the next statement.

**Test.** `test_a_query_that_fails_stops_the_commit_after_it`.

**Cost.** The time of those queries.
