# Flink answered wrongly for a key that appends had doubled

**Found by** an independent test of earlier fixes, run by a model.

**Showed.** `GROUP BY` on the key did not add the two rows up. A follower lost the key when one of them was deleted.

**Cause.** The catalog declares the key, so the planner takes it for unique. A catalog cannot declare a key to sinks alone.

**Fix.** The source checks that the keys of its first version are unique, and then those that each later commit adds other than by key. If one is not, the job fails and says how to find it.

**Test.** `UpdatesTest.queriesOfDoubledKeysAreRefused` and `followersOfDoubledKeysAreRefused`.

**Cost.** The JobManager reads the key's columns before the first row, once for every 16 million rows, and holds 16 bytes for each of those. It looks up the keys of later appends and updates.
