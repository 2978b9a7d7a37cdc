# A compaction that sorts many partitions takes 512 MiB for each

**Showed.** Sixteen partitions took 4.5 GB.

**Cause.** Each of up to 32 groups had a sorter with the whole allowance.

**Fix.** The sorts of one compaction take shares of it, up to eight at once. One with long rows waits for all of it.

**Test.** `test_memory.py`: `the_sorts_of_a_compaction_share_their_memory`.

**Cost.** Fewer partitions are sorted at once, and they spill sooner.
