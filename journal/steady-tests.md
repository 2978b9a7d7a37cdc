# Tests that do not fail by chance

**The problem.** `.ci/run` failed about two times in five with no change of code. Last, the stores of `test_short_run[races]` and of a case in `test_iceberg_races.py` stopped answering in one run, for 31 s and for over 3 s.
[Running all stages at once](quick-tests.md) had made the tests quick, and had put unoptimised servers with limits in real time beside a build, Clippy, and simulations that each take every core.

## Why the stores stopped

A store's leader is given up after 0.5 to 0.8 s of silence, and a put waits for a sync on two of three nodes, which in a test share one disk. So a stall of either the processor or the disk can leave a shard with no majority.
The two failures left no logs that tell which, and **they were not reproduced.** This is what a loop of 4 KiB writes and syncs saw, on the same kind of machine:

| Beside | On the disk: p99, longest | In `/dev/shm`: longest |
|---|--:|--:|
| Eight builds and their tests, for seven minutes | 21 ms, 290 ms | 12 ms |
| Those, and four writers of 1 GB files, for 25 s | 471 ms, 676 ms | 2 ms |

So the disk can take as long as an election's timeout, and a node [once measured 6.5 s](bugs/store-tests-on-a-busy-machine.md). My guess that a build alone stalls it for seconds was wrong. Both causes are taken away.

## What changed

| Change | Why |
|---|---|
| Three phases: build and lint, simulated time, real processes | The first two fill every core, and do not mind. The third does |
| The third runs one stage for each eight cores | It was one for each four |
| Everything is built at `opt-level = 1`, with assertions | Servers need less of the processor. The build takes 9,000 processor seconds on a busy machine, where the debug build took about 3,000 |
| Temporary files are in memory | No sync waits for another test's. Tests kill processes and not machines, so they lose no coverage |
| Seeds follow from the commit, also those of `proptest` | A second run draws the same cases |
| A port is held until its server has it | Ceph, Azurite and the benchmark's relays were given a port that had been freed |

The changes were not timed one by one. Giving each stage cores of its own was not tried.

## A test in simulated time can hold by luck too

It never fails twice for different reasons, but any change of the code shifts its random numbers. A limit that one seed in forty misses then fails about every second change, on 24 seeds.
Running such a test on 200 seeds shows the rate, and here it [showed a bug](bugs/parts-waited-at-a-new-relay.md).

## What the change itself broke

PostgreSQL runs as a user of its own, and could not enter the private temporary folder. And a bare `wait` in the scripts of Ceph and Azurite also waited for the holder of their ports, so that stage never ended.
A test of MinIO failed once by chance: its writer heard the first such reply while its segment was on its way, and rightly called the outcome unknown. The test now resolves it.

## Runs

`026756d1` passed on 32 cores, with a black-box check running beside its last phase. That took 14 minutes 45 seconds, after four minutes of building that an interrupted run had left in the clone. It is the only whole run of these phases that has passed so far.
