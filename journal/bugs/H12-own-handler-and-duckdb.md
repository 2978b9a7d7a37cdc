# Ctrl-C does not stop a slow query that DuckDB pulls, if the program has its own handler

**Open.**

**Showed.** With `signal.signal(SIGINT, lambda *_: sys.exit())`, DuckDB waits for the next batch however long it takes. So it does if the usual handler is
set again between making a stream and reading it.

**Cause.** DuckDB pulls on a thread of its own, where Python's handlers cannot run, so nothing says whether they mean to stop. Setting a handler also
removes the one that counts presses, until the next stream is made.

**Test.** `test_interrupts.py`: `own_handler_stops_what_duckdb_pulls`, expected to fail.
