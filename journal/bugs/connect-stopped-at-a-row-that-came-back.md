# Connect stopped when another writer deleted a row and put it back

**Found by** an independent test of Kafka Connect, run by a model.

**Showed.** A record left out a required column while another writer deleted and inserted its key. The task failed, though `errors.tolerance` was `all`.

**Cause.** The row was there when the record was judged, gone at the commit, and back when it was judged again. The task took two equal judgements for a refusal that would last.

**Fix.** If records need old rows, a refusal is final only when the table's version has not moved since the last one. After five tries, Connect reads the records again.

**Test.** `TaskTest.rowsThatOthersDeleteAndPutBackDoNotStopTheTask`.

**Cost.** A refused commit reads the table's version. If such records are refused for another reason, the task logs it and tries again for as long as the table is never still.
