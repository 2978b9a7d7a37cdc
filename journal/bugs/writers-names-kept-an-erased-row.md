# A writer's names kept an erased row in the bucket

**Found by** an independent test of grants and lent keys, run by a model.

**Showed.** With 1,000 objects named `+999999-...` among readers' copies, a copy with a deleted row outlasted every vacuum.

**Cause.** The sweep stops at a page that ends in a high id. Those names parsed as high ids, and were listed before all others.

**Fix.** Only a name with exactly 20 digits is taken for a copy, and those are listed in the order of their ids.

**Test.** `test_no_name_that_a_writer_can_put_keeps_an_erased_row`.
