# The command could crash as it ended

**Showed.** Once, in a run of all the tests, `cluster up` printed its result and then died of SIGSEGV.

**Cause.** The kernel's log put the fault in glibc's `pthread_detach`, which read a thread's descriptor after that thread had freed it.
The command told Tokio's threads to end and detached them at once, as 0.1.0 also did, so every exit ran that race.

**Fix.** It now waits up to 250 ms for them, and joins them. It detaches threads only if one is still busy then. Store nodes and the benchmark end in the same way.

**Test.** None provokes it, since the window is a few instructions long. Every test of the command checks its exit code.

**Cost.** A command that leaves a thread blocked ends 250 ms later.
