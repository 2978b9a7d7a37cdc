# A child that was forked during the first query hung

**Open.** A run of CI found it, in `test_a_child_may_be_forked_during_the_first_query`. The test failed after 62 s, so a child was probably ended by its alarm at 60 s.

**Cause.** It has not been reproduced, in 8,590 more rounds of that test. A child hangs if it is forked while another thread is making a static value that the child then needs.
A debugger showed one such value that the test's query made without the GIL, and that `prepare_to_fork` did not make: DataFusion's empty schema.

**Fix.** `prepare_to_fork` makes that one too. No test can hit so short a moment.

**What is left.** PyO3 and DataFusion make other static values on first use, and neither has a way to make them all. Each is open to a fork for some microseconds, once in a process's life.
