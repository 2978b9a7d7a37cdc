# A child that was forked during the first query hung

**Open.** A run of CI found it, in `test_a_child_may_be_forked_during_the_first_query`. The test failed after 62 s, so a child was probably ended by its alarm at 60 s.

**Cause.** Unknown. The fork may have come while another thread was making a library's static value, which `prepare_to_fork` does not make.

**Tried.** That test's round ran 8,590 times more on the same code, in 24 and then 80 processes on 32 cores, with a debugger ready for any child that hung. None did. The test is unchanged.
