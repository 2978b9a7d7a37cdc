# After a restore of its output, a stage skipped rows for good

**Found by** an independent trial of a data team's daily work, run by a model.

**Showed.** The output had the rows 1 and 3 where its source had 1, 2 and 3. The stage got no error.

**Cause.** The subscriber's place lies among its output's offsets, which a restore left alone.

**Fix.** The restore [stops the subscriber](../stopped-jobs.md), and the refusal names its place at the restored version. `resume` takes it there.

**Test.** `test_a_stage_whose_output_is_restored_skips_no_row`.

**Cost.** The stage is refused until it is resumed or unsubscribed.
