# Garbage could outgrow cleanup's fixed pace

**Found by** an independent review of what the documents admitted, run by a model.

**Showed.** A handle deleted 1,000 keys a second however far behind it was.

**Cause.** The pace kept deletes from crowding out commits, and took no account of what the bucket had room for.

**Fix.** It doubles for each 30 s that it holds deletes back, up to 32,000 a second. It starts again once the bucket throttles a write, or after a minute's rest.

**Test.** `cleanup_that_stays_behind_deletes_faster_until_the_bucket_throttles`.

**Cost.** A cleaner that is far behind may make the bucket throttle for a moment, at most once in 30 s.
