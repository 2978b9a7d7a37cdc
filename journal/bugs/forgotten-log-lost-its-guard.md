# A process that had forgotten a log did not notice its rollback

**Found by** an independent test of the limits on memory, run by a model.

**Showed.** An older copy was put in the place of a table that an open handle had not used for ten minutes, or for seconds if its logs filled 256 MiB. The handle read the old version, and committed on top of it.

**Cause.** What a process knows of a log's segments went with the cached log.

**Fix.** The name of the furthest segment stays. The next read of the log must find that segment, unless a floor covers it.

**Test.** `forgotten::a_rollback_is_noticed`.

**Cost.** About 60 bytes for each table that a process has met, and one get when it comes back to a log that has moved. After a repair that gives commits up, an idle process has to be restarted, as a busy one had.
