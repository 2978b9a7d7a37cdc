# Ctrl-C does not stop a slow query that DuckDB pulls, if the program has its own handler

**Open.** In part: it takes a second press. `test_a_program_s_own_handler_stops_what_duckdb_pulls` is expected to fail.

**Showed.** With `signal.signal(SIGINT, lambda *_: sys.exit())`, DuckDB waited for the next batch however long it took. So it did if a handler was
set between making a stream and reading it.

**Cause.** DuckDB pulls on another thread, where Python's handlers cannot run, so nothing says whether they mean to stop. Setting a handler also
removed the one that counts presses.

**Fix.** Presses are counted under any handler, and the counter is put back if it is displaced. Under a program's own handler, the second press ends the read with an error, and the handler then runs.

**Test.** `test_interrupts.py`: `a_second_press_stops_what_duckdb_pulls`, `one_press_that_a_program_s_own_handler_takes_stops_nothing`.

**Cost.** A program whose handler ignores Ctrl-C loses such a read if it is pressed twice.

**No fix is possible.** One program's handler exits, and another's only asks it to stop after the present query. After one press the first read must end, and the second must not. Only running the handler tells which it is,
and Python runs it on the main thread alone. In five runs of six, with a handler that printed, it had not run 1.5 s after the press: that thread was inside DuckDB, waiting for the batch.
We can free it only with rows, which we do not have, or with an end or an error, which is to stop the read. Batches of no rows were tried, one each 50 ms: DuckDB passes over them, and in six runs of six the handler ran only when the stream ended. Run on another thread, a handler could not call `signal.signal`, as many do first.
