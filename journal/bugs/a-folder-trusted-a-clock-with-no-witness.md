# Off Linux, one fast clock expired a folder's history

**Found by** an independent test of the admitted bugs, run by a model.

**Showed.** From reading: a vacuum believed the wall clock where the system did not tell its uptime.

**Cause.** A folder with no uptime was treated like a bucket, whose dates are a second witness.

**Fix.** Such a machine's uptime stands still, so all the time that passes is in doubt until the user trusts the clock.

**Test.** `test_a_machine_that_hides_its_uptime_expires_nothing_until_trusted`.

**Cost.** Off Linux, vacuums of a folder need `--trust-clock` or `LEDGERLINE_TRUST_CLOCK=1`.
