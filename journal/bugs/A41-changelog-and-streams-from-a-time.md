# Spark's changelog repeated an earlier delete, and a stream from a time gave earlier appends

**Cannot be fixed here.** Only for a stream with Spark's `async-micro-batch-planning-enabled`, whose time was still to come when it began. If that time falls among appends that share a snapshot, it also gives the earlier of them.
`test_sparks_asynchronous_planner_gives_appends_from_before_its_start` names the wrong rows.

**Showed.** After `id = 0` and then `id = 1` were deleted from a file of two rows, the changelog of the second delete had both. A stream from the second of three appends gave all three.

**Cause.** A file's delete file left the manifests without a trace, so Spark took all the file's rows for newly deleted. And all the appends between two loads were one snapshot, with the time of the last.

**Fix.** Delete files that go are listed as deleted, as Iceberg lists them, and Spark then refuses the changelog as it does on Iceberg's own tables. Each millisecond's appends get a snapshot of their own, if a load finds up to 256 and the history stays within 1,000.
Beyond that the oldest share one. Java clients are shown a *guard* before it, which is where a stream from any of their times would start: a `replace` that a stream passes unread, but at which it cannot start. So a stream from a time among them fails, and its error gives the two nearest times that work.

**Test.** `python/tests/test_iceberg_moments.py`, with Spark.

**Cost.** Two puts for each such append, and longer metadata: for Java clients up to twice as long on a busy table. A rewrite may find up to a third less room in the history. On a busy table a stream's time must be one that the error gives, or that of a snapshot.

**Tried.** Nothing tells the catalog the stream's time, so only a snapshot for every append would serve every time. At 300 commits a second the history of 3,000 would then last ten seconds, and no engine's rewrite would land.
The guard first came after the shared snapshot, which needs fewer snapshots. But that planner passes a `replace` even at its start, and so would have missed the later appends.

**No fix is possible** for that planner. It reads the first `append` from its time on, just as it reads one that it comes to later, and the catalog is told neither its time nor its place.
