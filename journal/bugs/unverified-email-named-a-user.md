# An unverified email address named a user

**Found by** an independent test of the code against the clouds' and issuers' documents, run by a model.

**Showed.** With `--oidc-claim email`, a token with another's address and `xms_edov: false` got her tables.

**Cause.** An address counted as verified unless `email_verified` said otherwise, and Entra sends no such claim.

**Fix.** One of the two claims must be there, and neither may be false.

**Test.** `test_a_user_may_be_named_by_a_verified_email`.

**Cost.** An issuer that sends neither needs another claim.
