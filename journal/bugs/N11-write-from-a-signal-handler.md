# A write from a signal handler hung for ever

**Showed.** A handler that wrote during another call on the same lake never returned, whatever the timeout. So did one that waited for another thread's write, and a finalizer that ran there.

**Cause.** A call was polled on Python's thread, which stopped every 100 ms to run handlers. Meanwhile the call kept its locks, such as that of a transaction's table or of the first reading of the bucket's clock.

**Fix.** Another thread polls the call for as long as handlers run, so it lets go of its locks as usual. Making each lock reentrant would not have helped a handler that waits for a thread.

**Test.** `test_a_signal_handler_may_write_while_a_call_waits_for_the_bucket`. Five of its eight cases hang on 0.1.0.

**Cost.** A call starts a short-lived thread for each 100 ms that it lasts. The interrupted write may be saved before or after the handler's.
