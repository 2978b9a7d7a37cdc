# A lake on a network file system was not refused

**Found by** an independent test of the admitted bugs, run by a model.

**Showed.** From reading: a cached miss looks like the end of a log, so reads can be stale.

**Cause.** Nothing looked at the kind of a folder's file system.

**Fix.** On Linux, opening a lake on a known kind of network file system is refused unless `LEDGERLINE_ONE_MACHINE=1` is set. The test gives a process another table of mounts; no real NFS was tried.

**Test.** `python/tests/storage/test_mounts.py`.

**Cost.** One machine that uses such a file system alone needs the setting.
