# No keys were lent for a path with a letter above U+00FF

**Found by** an independent test of the code against the clouds' and issuers' documents, run by a model.

**Showed.** A mock with Amazon's rule refused the loan for a file in `łódź/`.

**Cause.** The policy was sent as UTF-8.

**Fix.** Such letters are written as JSON's escapes.

**Test.** `test_a_policy_has_kms_through_s3_and_only_letters_that_amazon_takes`.
