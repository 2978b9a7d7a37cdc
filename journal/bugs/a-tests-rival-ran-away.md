# A test of Connect ran out of time, because its rival made the table ever slower

**Found by** three runs of CI on a loaded machine.

**Showed.** `TaskTest.rowsThatOthersDeleteAndPutBackDoNotStopTheTask` reached its limit of five minutes. It usually took 20 to 37 s.

**Cause.** A rival thread deleted a row and put it back without pause, while the task made 100 deliveries, and nothing compacted the table. Each put left a small file with the same key, and the time to read that key grows with those files. A slower delivery gave the rival time for more commits, which slowed the next one. The task did not lose more races: it took 1.6 to 1.9 tries for a delivery on average, and never over 6, in each of the first four cases below.

These are of a debug build, on a shared machine with 32 cores. The pinned runs with no compaction were stopped after 300 s.

| Cores | Runs | Deliveries made | Time | Rival's commits | Last read of old rows | Slowest delivery |
|---|---|---|---|---|---|---|
| All | 3 | 100 | 7 to 21 s | 900 to 2,700 | 28 to 90 ms | |
| One | 1 | 78 | 297 s | 20,660 | 2.4 s | 66 s |
| One, with two busy loops | 1 | 67 | 223 s | 6,915 | 4.3 s | 53 s |
| Two, with four busy loops | 1 | 61 | 270 s | 9,638 | 6.0 s | 68 s |
| One, shared with a process that compacts every 0.5 s | 3 | 100 | 4 to 15 s | 160 to 1,400 | 6 to 14 ms | |

Saves slowed as reads did, and took about half of the time. On one core, the 10th delivery's reads took 13 ms each, the 30th's 74 ms and the 50th's 1.4 s.

An optimised build has the same growth, with no Connect and no race. After 10, 1,000, 2,000 and 4,000 such commits, `get` of the key took 1.3, 34, 66 and 150 ms on one core (medians of three). After `compact`, which removed 2,000 files, it took 1.8 ms. This is the cost of a busy table with no maintainer, since writers [merge files themselves](../../spec/compaction.md#with-none) only once over 8,192 are due. The product is unchanged.

**Fix.** The rival has no thread. `Rival` first acted within the task's own calls to its reporter and its records, so it deleted the row just before a save and put it back just before the next read. The test has the task lose one to four races in a row, then six, so that it gives up after five and gets the records again. Last, the row stays away and the record is reported.

The old test also met rows that went between the write and the commit, in 46 of 106 refusals. A task called nothing of the test's there, so this first rival missed that race. It could also act only by changing a column, and never made the task meet a conflict.
So a task now tells a watcher of three steps of a save, and `Rival` acts at those: the same races run before the write and before the commit, with the columns unchanged. `conflictsHaveTheRecordsReadAgain` has the conflict. Each of these changes to the task failed a test: taking a conflict for fatal, taking a refusal at the commit for fatal, and never trying again after two equal judgements.

**Test.** With parts of [the fix that it guards](connect-stopped-at-a-row-that-came-back.md) taken out:

| Taken out | Old test failed | New test failed |
|---|---|---|
| Trying again after two equal judgements | 10 of 10 | 10 of 10 |
| Reading the records again after five tries | Not counted | 10 of 10 |
| Keeping the task alive after that | Not counted | 10 of 10 |

On one core beside three busy loops, the two new tests together passed 20 times of 20, in 3 to 8 s. With free cores they take about a second.

**Open.** With no maintainer, each write of a key leaves a small file, so its reads slow down until the table is compacted.
