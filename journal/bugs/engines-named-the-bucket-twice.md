# Engines were told a way that named the bucket twice

**Found by** an independent test of the code against the clouds' and issuers' documents, run by a model.

**Showed.** Under `virtual_hosted_style_request`, lent keys reached nothing. By Amazon's documents they would not in a directory bucket either.

**Cause.** Engines got the catalog's endpoint, which names the bucket, and were always told to add it to the path.

**Fix.** The name is taken out of the endpoint, and the style is passed on. `--lend-role` is refused for a directory bucket.

**Test.** `test_engines_reach_a_bucket_that_the_catalogs_endpoint_names`, which has the name in the path. No test has it in the host.
