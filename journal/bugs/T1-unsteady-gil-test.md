# A test of the GIL failed now and then

**Showed.** `test_a_call_lets_other_threads_run` got "did not answer" in place of a 403, in about one run of thirty.

**Cause.** Its server closed each connection without saying so, and the client's next request could go into the closed one.

**Fix.** The server sends `connection: close`. What the test demands is unchanged.

**Test.** That test.

**Cost.** None.
