# Lent keys could not use a bucket under a customer's KMS key

**Found by** an independent test of the code against the clouds' and issuers' documents, run by a model.

**Showed.** The session policy had only S3's actions, so by Amazon's documents every read would get 403.

**Cause.** A session has only what both its role and its policy allow.

**Fix.** For a role that names an account, the policy allows `kms:Decrypt`, and to writers `kms:GenerateDataKey`, through S3 alone.

**Test.** `test_a_policy_has_kms_through_s3_and_only_letters_that_amazon_takes`. It was not run on Amazon.

**Cost.** About 130 of a policy's 2,048 characters.
