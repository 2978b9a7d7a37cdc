# A lake's long address was blamed on "0 imported files"

**Found by** an independent test of lent keys, run by a model.

**Showed.** With a role of Amazon's, a writer's load passed where the lake's address had 129 bytes, and was refused where it had 139. The error advised compacting the table's 0 imported files. Release 0.4.0 lent keys at 149.

**Cause.** A writer's policy names the address many times, and [the statement for KMS](policy-lacked-kms.md) has taken some of its room.

**Fix.** The error names the address. The limit stays, since a policy without that statement would give keys that fail later, under a customer's key.

**Test.** `test_an_address_that_is_too_long_for_a_policy_is_named_as_the_cause`.
