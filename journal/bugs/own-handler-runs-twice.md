# A signal's handler ran twice, or its exception was lost, while another library read a stream

**Showed.** A program's own handler that raised `KeyboardInterrupt` ran twice. If it was for `SIGTERM`, the handler of `SIGINT` ran too, and the exception
never arrived. And a Ctrl-C that the program had caught ended a stream that DuckDB took over within a second.

**Cause.** Any `KeyboardInterrupt` was raised anew by feigning a press. A library's thread counted presses from before it first pulled.

**Fix.** A press is feigned only under Python's usual handler. Presses count only from a library's own first pull.

**Test.** `test_interrupts.py`: `own_handler_runs_once`, `leaves_a_stream_alone_for_a_library_s_thread`.

**Cost.** None.
