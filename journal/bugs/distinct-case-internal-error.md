# `DISTINCT` of some `CASE`s raised "Internal error"

**Showed.** The fuzzer, once in 384,400 cases: `SELECT DISTINCT CASE WHEN landed > seen THEN seen::DATE ELSE DATE '2027-01-01' END`.

**Cause.** DataFusion's logical plan can tell that such a value is never null, and its physical plan cannot. Below an aggregate it demands that they agree.

**Fix.** That check is off (`language/planner.rs`). No other operator has it.

**Test.** `test_a_case_that_is_never_null_may_be_grouped`.

**Cost.** None known.
