# A repair put a revoked grant in force before it suspended the grants

**Found by** an independent test of grants and lent keys, run by a model.

**Showed.** While a repair ran, or after it was killed, a user whose revocation was in a lost segment loaded the table and was lent keys.

**Cause.** The log is made readable many steps before the record that suspends the grants.

**Fix.** No grant holds while a repair's plan names the lake log, and none can be confirmed. See [the design](../grants-that-never-return.md).

**Test.** `test_no_grant_holds_while_a_repair_of_the_lakes_log_has_not_ended`.

**Cost.** A catalog gets the plan after each head. Such a repair takes 550 ms longer.
