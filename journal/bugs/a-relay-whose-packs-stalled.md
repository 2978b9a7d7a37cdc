# A relay whose puts stall only for packs, or only above 1 MiB, is not left

**Found by** an independent test of servers, run by a model.

**Showed.** Bursts of large commits hang, and the relay calls itself healthy.

**Cause.** A pack counts as a plain put, whose trial is an empty object in another folder. A segment's trial has 1 MiB at most. Both pass.

**Open.** Two remedies were considered, and neither was built. Larger trials would also fail on a link that is only full. To give a pack up early, so that a segment carries its files, would send them twice over such a link.

**Test.** `a_relay_whose_puts_stall_only_for_packs_is_left` and `a_relay_whose_puts_stall_only_above_a_mebibyte_is_left` are expected to fail.
