# Spark's changelog repeated an earlier delete, and a stream from a time gave earlier appends

**Open.** In part: where a load makes one snapshot of many appends, a stream from a time among them still gives the earlier ones.

**Showed.** After `id = 0` and then `id = 1` were deleted from a file of two rows, the changelog of the second delete had both. A stream from the second of three appends gave all three.

**Cause.** A file's delete file left the manifests without a trace, so Spark took all the file's rows for newly deleted. And all the appends between two loads were one snapshot, with the time of the last.

**Fix.** Delete files that go are listed as deleted, as Iceberg lists them, and Spark then refuses the changelog as it does on Iceberg's own tables. Each millisecond's appends get a snapshot of their own, if a load finds up to 256 and the history stays within 1,000.

**Test.** `python/tests/test_iceberg_moments.py`, with Spark. `test_a_stream_can_start_between_any_two_appends` there is expected to fail.

**Cost.** Two puts for each such append, and longer metadata. A rewrite may find up to a third less room in the history.

**Tried.** Nothing tells the catalog the stream's time, so only a snapshot for every append would close the rest. At 300 commits a second the history of 3,000 would then last ten seconds, and no engine's rewrite would land.
A snapshot at which a stream cannot start, but which it can pass, does not exist either.
