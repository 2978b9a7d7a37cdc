# An engine's cache, a network file system or a lagging listing can hide what is new

**An engine's cache** is a setting of the engine's. While Spark has a table cached it sends the catalog nothing, so no answer can reach it. `cache-enabled` is read before the catalog is asked for its settings, so the catalog cannot turn it off.
It [refuses a Spark that does not say that it is off](../engine-refusals.md). `check_settings` in `test_spark_races.py` runs that.

**A network file system's cache** is a setting of the mount's, and breaks the assumption that a get is never stale. A client that has cached "no such file" answers exactly as if the log ended there, and any key that we could add would be read through the same cache.
The known kinds [are refused](../bugs/network-file-systems.md), unless the user says that one machine uses the lake alone. None was at hand, so one remedy is untried: Linux's NFS should look again if the folder is opened for reading before a miss is believed. Other file systems need not.

**An import.** No fix is possible. A folder whose listing hides a file and a folder that lacks it give the same replies, and the names are not ours to guess. A file that is named by itself is read with a get and never missed, and `only_new` adds the rest later.
