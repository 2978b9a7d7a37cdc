# A store's replica that fell far behind with its merges could not be opened again

**Showed.** After 260 flushes with no merge between them, the keyspace did not open.

**Cause.** lsm-tree writes the number of a level's runs in one byte, and nothing held flushes back while the one thread that merges was busy or had no room.

**Fix.** At 200 runs a flush merges first.

**Test.** `flushes_that_outrun_the_merges_leave_a_keyspace_that_opens`.

**Cost.** Writes then wait for that merge.
