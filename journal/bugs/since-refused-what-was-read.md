# With `since`, a serializable transaction was refused for a change that it had seen

**Found by** an independent test of transactions, run by a model.

**Showed.** It scanned a table and upserted one key with `since`. Another key had changed between that version and the scan, so every try was refused.

**Cause.** A request has one version, from which both its reads and its keys are judged.

**Fix.** After such a refusal the writer checks its keys itself, and sends the commit again from the version that it read.

**Test.** `test_since_is_for_keys_and_not_for_reads`.

**Cost.** One more try, and a read of the commits after `since`, in that case only.
