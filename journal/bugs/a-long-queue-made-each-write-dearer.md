# A hot table's queue cost the square of its length

**Found by** an independent test of the lake at its limits, run by a model.

**Showed.** At 3,000 commits a second with transactions in the mix, a stall of the store left a backlog that never cleared, with cores idle. The queue had 3,000 entries, and transactions never ended.

**Cause.** Appends wait behind a part that has no verdict. Each new one moved every entry ahead of the first open part, and `admit` walked the queue three times. Notes, tickets and each step's look for undecided parts walked it too. A slower committer closes parts later, so the queue grew further.

**Fix.** [The queue is indexed](../indexed-queue.md), and a lone write waits outside one that has 8,192 entries.

**Test.** `a_lone_write_waits_outside_a_full_queue_and_a_part_does_not` has the bound, and `a_file_is_found_anywhere_in_a_long_queue_even_one_that_was_stored` the index. The cost is the benchmark's to judge.

**Cost.** A queued write takes three to five entries of an index. A write that has read something is still compared with the whole queue. A table whose transactions take `t` seconds saves at most 8,192 lone writes in that time.
