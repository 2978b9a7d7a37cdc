# A heavy plan was refused after 30 s, however long its `timeout`

**Showed.** On a slow bucket, with a `timeout` of ten minutes, the seventeenth read of a table with many unresolved keys failed with `UnavailableError`.

**Cause.** [H5's fix](H5-reads-under-upserts.md) lets sixteen such plans be made at once, and gave the others a fixed time to wait.

**Fix.** They wait 30 s, or the `timeout` if that is longer.

**Test.** `a_long_timeout_lets_a_plan_wait_longer_for_its_turn`.

**Cost.** Patient readers that cannot keep up queue for longer, each with its version's recent commits in memory.
