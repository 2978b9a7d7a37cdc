# A Spark job that upserted a key twice kept one row

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** With `replace`, two rows of one key were accepted, and the order of the tasks chose which was stored.

**Cause.** A job staged its rows as a stream does.

**Fix.** The commit compares the number of rows with the number of keys, and refuses the job if it has more.

**Test.** Spark's `InputsTest.aJobUpsertsNoKeyTwice`.

**Cost.** The driver sorts the keys once more. A `foreachBatch` must drop its repeated keys.
