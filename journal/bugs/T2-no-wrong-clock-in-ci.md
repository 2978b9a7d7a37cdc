# CI dealt no wrong clock, and did not say so

**Showed.** Four faults were left out of every run.

**Cause.** Nothing installed libfaketime, and pytest hid the line that said so.

**Fix.** `make test` installs it, and with `CI` set a fault that cannot be dealt ends the run.

**Test.** `testing/checks/tests/test_short_runs.py`: `test_ci_fails_if_a_fault_cannot_be_dealt`.

**Cost.** None.
