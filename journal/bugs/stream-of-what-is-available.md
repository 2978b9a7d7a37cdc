# A Spark stream with the trigger `availableNow` fails once its first snapshot is forgotten

**Cannot be fixed here.** It fails, and gives no wrong row. The same checkpoint goes on under another trigger, such as `once`. `test_a_stream_of_what_is_available_keeps_its_place` is expected to fail.

**Showed.** "Cannot load current offset", or `this-place-is-forgotten`, of a stream that had caught up. Snapshots are forgotten after two days, so a nightly job can meet it on its third run.

**Cause.** To find where a run is to end, Iceberg walks from the snapshot at which the stream first began, and not from its place.

**Tried.** The catalog is not told where a stream began, so it cannot keep the first snapshot of one that was given a time. For one that began at the table's creation, keeping it is not enough: the walk is also a new stream's, which has to fail at appends that are unknown.
But the walk opens only manifests. So a proxy showed Spark 4.1 the first snapshot, and then the unknown appends as a data file that is missing, where they are now a list that is missing.

The old stream went on, and a new one failed. But the error had become a wrong answer:

- An incremental `count(*)` was taken from the manifest, and gave 2 for 3 rows. A count of -1 in the manifest stopped that.
- The error now comes while a batch is read, and no longer while it is planned. A job that sets a failed batch aside and goes on gave the last row of four and ended well. Today it fails. The catalog can do nothing about that.

So it is not in.
