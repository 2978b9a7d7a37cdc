# Connect stored values that Debezium had changed

**Found by** an independent test of the connectors, run by a model.

**Showed.** `{{1,2},{3,4}}` became `[null, null]`, a `time[]` lost its microseconds, and a snapshot moved 1500-03-01 to 1500-03-11.

**Cause.** Debezium's messages already hold the wrong values.

**Fix.** An event from PostgreSQL is bad if it has an array of only nulls or an array of times, or if it is a snapshot's and has a `timestamp` before 25 October 1582. A date that has lost its era still looks sound.

**Test.** `valuesThatDebeziumChangesAreBad`.

**Cost.** A true array of only nulls is refused too, and so is one of whole seconds. Their events are the same as the changed ones.
