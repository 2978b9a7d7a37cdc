# `since=` misses an overwrite once the transaction has read

**Showed.** An upsert with `since` was refused after an overwrite had taken its key away, but saved if its transaction had read the table first.

**Cause.** After a read the upsert is no change by key, and only those were compared with rows that a commit takes without claiming them.

**Fix.** The [guard](D8-since-misses-appends.md) is compared with ranges and unclaimed rows, whatever else the write is.

**Test.** `test_since_sees_an_overwrite_that_took_its_key_away`.

**Cost.** None beyond the guard's.
