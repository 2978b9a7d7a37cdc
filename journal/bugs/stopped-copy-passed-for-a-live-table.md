# An open handle took a stopped copy for a live table

**Found by** an independent test of backups, run by a model.

**Showed.** A table was dropped while damaged. A handle that was open on its backup went on giving the copy's version, history and writers as the latest, and its subscription waited for ever.

**Cause.** The copy's log does not show the drop. Each caller had to ask the backup's rounds, and only some did.

**Fix.** `Logs::settled`, `Logs::glance` and the poller refuse a stopped copy as they do a purged table. A caller that deals with the past must ask for `settled_or_stopped`. A subscription ends with `ExpiredError`, since `NotFoundError` would say that it had had every commit.

**Test.** `test_an_open_handle_finds_no_latest_version_in_a_stopped_copy`, with and without a relay and a takeover.

**Cost.** No request is added.
