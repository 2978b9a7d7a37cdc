# Spark took a session's own commits for others', and refused a table's only writer

**Found by** an independent test of the fixes to the connectors, run by a model.

**Showed.** A session looked up a row, updated it, looked up 70 others, and was refused its next update of the first. With ten lookups it landed. A loop that wrote a checkpoint of its table and then counted that checkpoint was refused in its second round. Nobody else had written.

**Cause.** A read learnt only of the commits that were made after it was noted. Beyond 64 ranges, one new read of the whole table takes their place at the oldest version. A checkpoint's read is of an old version too.

**Fix.** The wide read takes over the gaps of those that it stands for. A new read is told of the session's last 256 commits.

**Test.** `DriverReadsTest.manyReadsLeaveOutTheirOwnCommitsToo` and `theOnlyWriterMayCountWhatItHasWritten`.
