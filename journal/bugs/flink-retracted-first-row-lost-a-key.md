# A Flink deduplication's old rows deleted a key that another row had taken

**Found by** an independent test of the Flink fixes, run by a model.

**Showed.** `SELECT kg, id` of a `ROW_NUMBER() = 1` by `id`, into a table with the key `kg`, lost a row whose `kg` another `id` had just given up.

**Cause.** The [first fix of displaced rows](flink-first-row-was-planned-as-inserts.md) had that rank retract. Flink had planned for inserts, so no `SinkMaterializer` kept the retraction from deleting the other row.

**Fix.** That part of the fix is undone, and was never released.

**Test.** `FirstRowsTest.keysThatPassToAnotherPartitionStay`.
