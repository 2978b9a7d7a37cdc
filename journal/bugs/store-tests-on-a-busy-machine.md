# Two tests of the store failed on a busy machine

**Found by** running the store's suite over and over under load.

**Showed.** `rot_is_never_served_and_is_repaired` gave up waiting for the repair, with no damage logged though every object had been read. The test of `s3-harsh` gave up waiting for a 503 in two runs of three.

**Cause.** A put that is sent again to a new leader leaves two entry files, of which one is garbage, and the first test could damage that one. The scrubber's pauses cannot explain it, as they add up to about 40 s of the 120 allowed. The second test sent all its batches before the limit could bite, and the next ones only when those were done, so a slow machine never exceeded the rate.

**Fix.** The first test damages every copy of the chosen bytes. The second sends single deletes just after its burst, which is now spread over all nodes so that none sheds it.

**Test.** The same two.

**Cost.** None.

**Open.** A node gives a request up after 10 s, and these tests do not retry. Three failed together on a disk that other programs had overloaded, while a node measured 6.5 s for a sync. `deletes_free_small_objects_on_a_disk_that_another_program_filled` failed so once on a busy machine, and not in 167 more runs. Its deletes take a second or so, and several when the processor is scarce, which is the likely cause. Their limits are unchanged.
