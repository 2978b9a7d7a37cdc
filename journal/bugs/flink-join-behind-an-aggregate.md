# Behind an aggregate or a rank, a Flink join kept rows that had stopped matching

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** A sum was joined on its key with a limit, by `kg < most`. The lake's sink kept the row after the sum had passed the limit.

**Cause.** [The earlier fix](flink-join-kept-unmatched-rows.md) asked only two kinds of step for old rows. Aggregates, ranks, limits and deduplication also leave them out.

**Fix.** The sink asks the nearest step that has Flink's switch for old rows, whatever its kind.

**Test.** `PlansTest.resultsThatStopMatchingLeaveJoins`.

**Cost.** Such a step gives two rows for each update.
