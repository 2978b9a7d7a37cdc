# Sound tokens were refused as no JWTs

**Found by** an independent test of the code against the clouds' and issuers' documents, run by a model.

**Showed.** A token got 401 if its header had a number or a list, or if it was signed by ES512.

**Cause.** The library takes only text in a header's other fields, and has no ES512.

**Fix.** The header and the four claims are checked in `access/src/jwt.rs`. The library still checks signatures, but for ES512.

**Test.** `test_a_header_may_hold_any_json_but_no_critical_extension`, `test_a_new_key_serves_at_once_and_the_withdrawn_one_no_more`.
