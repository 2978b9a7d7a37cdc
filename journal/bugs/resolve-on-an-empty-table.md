# `resolve` could not tell of a new, idle table's commits within their retention

**Showed.** A table was created and then only read, or only cleaned. Once its grace had passed, `resolve` of the create raised `IndeterminateError`, with two months of retention left. So did that of an unsaved write from the table's first minute.

**Cause.** Version 0 is the oldest retained version from the start, so the log is trimmed to any checkpoint of it. The search took every floor for the end of retention.

**Fix.** The floor's checkpoint names its last commit, which the search now compares. At version 0 there is no other.

**Test.** `a_table_that_has_only_been_created_answers_for_its_trimmed_log` in `testing/scenarios/tests/scenarios/outcomes.rs`.

**Cost.** None.
