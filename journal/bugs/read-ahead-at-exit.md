# A program hung at its end if a library was reading ahead, and Ctrl-C did not stop DuckDB over `to_batches()`

**Showed.** `duckdb.from_arrow(rows.to_batches()).limit(1).fetchall()` gave its row, and the program then never exited, in three runs of four. A slow query that DuckDB pulled through `to_batches()` ignored Ctrl-C.

**Cause.** pyarrow pulls on a thread of its own, and waits for that thread at exit. By then the thread could not get the GIL, or was waiting for a query that nobody wanted.
And a thread that had come through Python was taken for one of the program's own, which are not interrupted.

**Fix.** `to_batches()` knows a library's thread by there being no Python code above it, and then waits as an exported stream does. At exit such reads are ended with an error, while their threads can still leave.

**Test.** `test_interrupts.py`: `test_a_program_may_end_while_a_library_reads_ahead`, `test_ctrl_c_stops_the_work[batches]`.

**Cost.** A program that ends with such a stream still open takes a quarter to half a second longer.
