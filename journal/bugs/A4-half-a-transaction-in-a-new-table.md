# A snapshot held half of a transaction if one of its tables was new

**Showed.** While a snapshot's read of the lake log was slow, another thread read one half of a later transaction. The snapshot had that half, and lacked the new table.

**Cause.** What the process already knew was noted after the lake log was read, so the commit was no news and the names were not read again.

**Fix.** It is noted once, before any read begins, also for the tables that later rounds bring in.

**Test.** `a_snapshot_is_whole_though_its_process_saw_half_of_a_transaction_meanwhile`.

**Cost.** None in requests.
