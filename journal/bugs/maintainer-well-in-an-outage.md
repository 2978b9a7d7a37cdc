# The maintainer's `/health` said 200 for up to a minute of an outage

**Showed.** Over 35 s into an outage the other three servers answered 503. The maintainer answered 200, though it had logged that it could not read the lake.

**Cause.** It counted as well for 60 s after it had last read the lake's tables.

**Fix.** It also reads the lake log when it is asked, as the catalog and the console do.

**Test.** `test_its_health_follows_the_bucket`.

**Cost.** A call of `/health` may read the end of the lake log, unless that was read in the last second, and waits up to 5 s for it.
