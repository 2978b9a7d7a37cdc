# A handle renewed its credentials from another's profile

**Found by** an independent test of servers, run by a model.

**Showed.** A handle with a read-only profile committed, after the process had changed `AWS_CONFIG_FILE` to open a second.

**Cause.** AWS's library read the environment at each renewal.

**Fix.** The files' paths are fixed at the opening. A container's address cannot be, so a renewal fails if that has changed.

**Test.** `test_a_handle_keeps_the_profile_that_it_was_opened_with`.

**Cost.** None.
