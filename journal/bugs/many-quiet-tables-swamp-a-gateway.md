# A first snapshot of many quiet tables can swamp a slow gateway

**Open.** It is an error, and gives no wrong answer. `the_first_read_of_a_quiet_table_takes_few_gets` is expected to fail.

**Showed.** On a busy machine, a new handle's snapshot of 202 tables raised `UnavailableError`, through a proxy that serves some 400 requests a second. It sends about 15,000 gets, hedges included, and had over 1,400 connections open.

**Cause.** [The look past the end of a log](D28-lost-segments.md) takes up to 43 gets at once, and 64 tables are read at once. `04af678` sent as many.

**Fix.** In part. Six logs of a handle may look with all their gets at once, and any others send four at a time (`log/src/read/end.rs`). The same positions are read.
Connections fell by a third to a half. With two such runs on each pair of cores, 2 of 6 failed, where 4 of 6 had. That is little evidence, and the number of gets is as it was.

**Test.** `many_quiet_tables_are_read_with_few_gets_at_once_and_each_gap_is_found`.

**Cost.** Up to ten more rounds for each such log, which a relay that meets many quiet tables at once pays too. With S3's latencies, on a busy machine, a first snapshot of 200 tables took 2.8 s where it took 2.2, and a first join of 12 took 1.3 for 1.0.

**Tried.** Fewer gets would miss gaps, as D28's file shows. Waiting for a turn would bound the connections better, but a read that is not being polled could then hold up the rest, so it was not built.
