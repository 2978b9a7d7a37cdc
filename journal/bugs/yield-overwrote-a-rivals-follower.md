# A transaction that yielded overwrote half of a write that followed its rival

**Found by** a model's review of the fixes of yielding.

**Showed.** A job yielded to a transaction that wrote keys 1 and 2 of a table which the job had not read. A later upsert wrote keys 1 and 3. The job overwrote key 3, which no order gives.

**Cause.** It follows only the keys that it has yielded.

**Tried.** It followed every key of a rival, and of each write that changed such a key, and yielded to those that had one of its own (`e0842df3`). Beside streams such chains soon reach most writes. In an independent black-box check, run by a model, 2 of 30 jobs then dropped a key of an unread table for a plain upsert that was two or three writes away from the rival. Users are promised that a job drops only the keys that it missed, so the check took those rows for lost. Another independent test found a chain across two tables that was still not followed. The fix was undone.

Treating the whole table as read was rejected, since unrelated writes would refuse the job.

**Fix.** [A transaction that yields has one place in the order](../one-place.md#yielding), and the checks now expect that.

**Test.** `test_a_yield_takes_no_half_of_a_write_that_follows_its_rival`, and the three after it.
