# A test waited for ever for a relay that had not started

**Found by** a run of CI, which hung in `an_overheard_session_commits_nothing_new`.

**Cause.** This is inferred from reading: it is that test's one wait with no limit. The test closed a port and then had a relay listen there. If another test took the port in between, the relay failed, and the test went on waiting for it to join the roster.

**Fix.** The relay's tests keep such a port bound until the relay has it, and fail if a relay does not start. No check changed.

**The same elsewhere.** Connect's tests let a port go some seconds before a worker listened there. The fault checks did so for each server, and again while it was down. No run is known to have failed for that, but the system gave such a port to 16 of 100,000 other sockets that asked for any. Both now keep it bound, and then none got it.
