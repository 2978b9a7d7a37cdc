# A directory bucket's name did not lead to its endpoint

**Found by** an independent review of the contracts of other systems, run by a model.

**Showed.** From reading: requests went to the regional endpoint, which does not serve such a bucket.

**Cause.** Nothing set `s3_express`.

**Fix.** The name sets it, unless an endpoint or that option is given.

**Test.** `test_a_directory_buckets_name_must_give_its_zone` shows that it is set. It was never run against Amazon.

**Cost.** None.
