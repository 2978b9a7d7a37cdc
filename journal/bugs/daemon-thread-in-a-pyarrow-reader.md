# A program may abort at its end if a daemon thread is inside a pyarrow reader

**Open.**

**Showed.** "PyGILState_Release: thread state must be current", if the thread was reading a `RecordBatchReader` whose batches come from Python code. `to_batches()` gives such a reader. No data is harmed.

**Cause.** Python ends the thread by unwinding it through pyarrow's C++ frames. pyarrow alone does the same, with no Ledgerline in the process.

**Fix.** None. A generator as a write's source is [safe](H18-daemon-thread-at-exit.md), and so is a scan.

**Test.** `python/tests/test_sources.py`: `test_a_program_may_end_while_a_daemon_thread_is_making_rows[reader]`, which is expected to fail.

**Tried.** Pulling the reader from Python, with no frame of Rust's beneath it, changes nothing. A native reader for `to_batches()` would lose the types of its errors, and Ctrl-C.
