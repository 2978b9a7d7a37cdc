# `--lend-for` took spans that STS refuses

**Found by** an independent test of the code against the clouds' and issuers' documents, run by a model.

**Showed.** With `5m`, or `2h` under a role, the catalog was healthy and refused every user's load.

**Cause.** Our own store has no such limits, and nothing was borrowed before the first load.

**Fix.** A span outside 15 minutes to an hour is tried as the catalog starts, and a refusal stops it.

**Test.** `test_a_span_that_the_token_service_refuses_stops_the_start`.
