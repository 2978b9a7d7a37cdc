# A program never ended if a library's thread had called Ledgerline

**Showed.** pyarrow or DuckDB was reading ahead from a Python generator that read a table. At the program's end it hung for good.

**Cause.** The [guard for daemon threads](daemon-thread-in-a-pyarrow-reader.md) put every thread that had called us to sleep at exit. pyarrow waits for its own threads.

**Fix.** Only threads that `threading` began are guarded. Such a program now ends as it does without Ledgerline: pyarrow aborts it, for pulling a generator while Python ends.

**Test.** `test_a_library_s_thread_that_has_called_us_does_not_keep_its_program_from_ending` in `test_sources.py`.

**Cost.** A thread begun by `_thread` alone is no longer guarded.
