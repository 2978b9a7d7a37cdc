# A program aborted at its end if a daemon thread was writing

**Showed.** "FATAL: exception not rethrown", from a job that had done its work.

**Cause.** Python ends a daemon thread by unwinding it. The generator ran above Rust's frames, which catch unwinding.

**Fix.** The loop over the rows is in Python (`_feed.py`), and calls Rust once for each stream.

**Test.** `python/tests/test_sources.py`: `test_a_program_may_end_while_a_daemon_thread_is_making_rows`.

**Cost.** None.
