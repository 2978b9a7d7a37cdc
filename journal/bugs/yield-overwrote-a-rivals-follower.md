# A transaction that yielded overwrote half of a write that followed its rival

**Found by** a model's review of the fixes of yielding.

**Showed.** A job yielded to a transaction that wrote keys 1 and 2 of a table which the job had not read. A later upsert wrote keys 1 and 3. The job overwrote key 3, which no order gives.

**Cause.** It followed only the keys that it had yielded.

**Fix.** It follows every key of a rival, and of each write that changes such a key. Such a write is yielded to if it has one of the job's keys, and refuses the job if it is of a kind that nothing yields to. Treating the whole table as read was rejected, since unrelated writes would refuse the job.

**Test.** `test_a_yield_takes_no_half_of_a_write_that_follows_its_rival`, and the one after it.

**Cost.** It holds those keys in memory, and may take the lock of an unread table in which it has yielded nothing.

**Open.** A chain of writes is not followed through a table that the job does not write to: `test_a_yield_comes_before_what_follows_its_rival_in_a_third_table`. From reading, nor is it followed from another table into one that the job has read, or through a write that does not list its keys.
