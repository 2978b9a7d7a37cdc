# Values that had passed through Spark's driver undid others' writes

**Found by** the project's own tests, which asserted the wrong row as a known issue.

**Showed.** A program collected the row `(1, 10)`, another writer set it to 500, and the program's write of `(1, 11)` succeeded. So it was with a broadcast variable.

**Cause.** A write was checked only against the scans in its own plan.

**Fix.** [What has reached the driver counts as read](../spark-driver-reads.md), until the program says otherwise. That entry has the cost.

**Test.** `DriverReadsTest`.
