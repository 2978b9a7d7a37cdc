# Kafka Connect's sink was refused only after it had moved past its records

**Cannot be fixed here.** A sink that is given Spark's settings sends what Spark does until it commits, and so is refused as late as before. The error that prints those settings says not to give them to it.

**Showed.** Its commit was refused for the property `kafka.connect.commit-id`. By then its consumer group had passed 1,500 of 2,000 records, which the next sink in that group would skip.

**Cause.** The sink's workers commit their offsets when they hand their files to its coordinator, before that commits to the table.

**Fix.** Its task connects to the catalog as it starts, before it reads. It does not name itself, but it lacks [the header that Java clients need](../engine-refusals.md), and so fails there.

**Test.** `test_the_sink_is_refused_as_its_task_starts` starts the real sink's task, on Java 17 and 25, with no broker.

**Cost.** None.
