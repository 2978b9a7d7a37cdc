# A program could abort at its end if a daemon thread was inside a pyarrow reader

**Showed.** "PyGILState_Release: thread state must be current", if the thread was reading a `RecordBatchReader` whose batches come from Python code. `to_batches()` gives such a reader. No data was harmed.

**Cause.** Before 3.14, Python ends the thread by unwinding it through pyarrow's C++ frames. pyarrow alone does the same, with no Ledgerline in the process.

**Fix.** The first call of one of the program's own threads gives it a cleanup handler, which glibc runs before it unwinds any frame (`python/src/daemon.rs`). If Python is ending, the handler sleeps until the process is gone, as 3.14 does.
That covers our readers, and another's that feeds a write. Other C libraries do not unwind.

**Test.** `python/tests/test_sources.py`: `test_a_program_may_end_while_a_daemon_thread_is_making_rows[reader]`, `test_a_program_may_end_while_a_daemon_thread_is_inside_our_reader`.

**Cost.** It calls `_pthread_cleanup_push`, which glibc exports and does not document.

**Tried.** Pulling the reader from Python, with no frame of Rust's beneath it, changes nothing. A native reader for `to_batches()` would lose the types of its errors, and Ctrl-C.
