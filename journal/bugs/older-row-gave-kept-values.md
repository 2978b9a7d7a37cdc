# The older of a key's two rows gave the kept values

**Found by** an independent test of changes of rows, run by a model.

**Showed.** A transaction upserted keys 1 and 2, appended 1, and upserted 2 again. A later partial upsert of 1 kept the older row's values.

**Cause.** The files that it wrote again without their dead rows were merged and put last, and the highest row id counts as the newest.

**Fix.** Each file is written again by itself, in its place.

**Test.** `test_a_transaction_keeps_the_order_of_its_rows`.

**Cost.** Such a commit may have more files, though no more than it was given.

**Limit.** One write orders its rows by partition. So an update of both rows can still swap them, if they lie in two partitions.
