# A Python call that waited kept a processor busy

**Found by** an independent test of the lake at its limits, run by a model. The benchmark's writers are in Rust, and never saw it.

**Showed.** Three hundred appends that waited for a frozen store took 1.0 to 1.2 cores. A sudden crowd of 6,000 had a p99 of 97 s.

**Cause.** Every 100 ms, each waiting thread took the GIL to look for signals, and started a thread to carry on meanwhile. Python runs handlers only in its main thread. In Java, each waiting thread woke every 25 ms to ask whether it was interrupted.

**Fix.** In Python, only the main thread looks. The others sleep until their work moves, in calls and in streams. The same 300 appends take 0.06 cores, which is the committer's retries. A Java thread sleeps for a quarter of what it has waited, from 25 ms up to half a second.
The command and the servers wait on the runtime alone.

The main thread still starts a thread ten times a second. Python has no public way to ask whether a signal has come without running its handler, and `set_wakeup_fd` belongs to asyncio. It is one thread in a process, so no backlog multiplies it.

The first form asked `threading` which thread is the main one. An independent try of it, run by a model, found that a call from `__del__` at the program's end then failed, since nothing can be imported, and that under gevent Ctrl-C waited for the call. The main thread is now the process's first, as the kernel tells. A Python that is embedded on another thread runs its handlers only when a call ends.

**Test.** `test_a_thread_whose_commit_waits_for_the_store_sleeps` counts wakes: 69 in three seconds before. The same file has those two faults. Java's naps have no test of their own.

**Cost.** A Java call that has waited for two seconds notices an interrupt within half a second, and not 25 ms.
