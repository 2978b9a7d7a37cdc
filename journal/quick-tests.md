# Quick tests

`.ci/run` took 32 minutes on 32 cores. I guessed that unoptimised code was to blame. But when all the suites were started at once, the longest ended in seven minutes.
The stages ran one after another, as did the 53 executables of Rust's integration tests, and each waited for its slowest test. Most cores were idle.

| Change | Why |
|---|---|
| Make runs one stage for each four cores | The installs and Clippy run beside the build, and the suites beside each other |
| Each of Rust's suites is a stage | Cargo runs executables in turn. nextest would do as well, but is one more program to install |
| Cleanup's tests and the scenarios are one executable each, and no example is linked | Those were 26 executables, and the examples 1.5 GB |
| pytest has 16 workers that steal work, where it had 8 | Spark's tests take up to three minutes each |
| The protocol's crates have `opt-level = 1`, and seeds are shared among all cores | Three load tests now run on 24 seeds each |
| OpenBLAS gets one thread | Its idle threads spun for 1% of all processor time |

Together they take a fresh clone through every stage in 8 minutes 49 seconds, on 32 quiet cores with the system packages installed. The build takes 155 s, and then the Python tests 288 s,
with all else beside those. The changes were not timed one by one. No case and no seed was dropped.
Optimising every dependency was not tried, since a release build costs more than all the tests do.

The scenarios, cleanup's tests and the tables' tests now build their lake with `testing/kit`. The simulation keeps a world of its own, in which a process is the gate
that its requests pass through, so that it can crash or freeze at any of them. It shares only the runner of seeds.
