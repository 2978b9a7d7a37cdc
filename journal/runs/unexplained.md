# Attempts to repeat what was unexplained

A model that wrote none of the fixes made these runs. The 32 cores were shared, at load averages of up to 640, so the times say little.

## "Lost a version that was read"

**This was a mistake in the check, and no loss.** `check-openings` ran three times on seed 635615 at `7a2b1bb6`, with each table's history fetched both before its last scan and after it.
In 8 of 70 tables the scan had a version that the earlier history lacked, which the check's old order would have reported. Seven were resolves, and one was a compaction.
The later history had every version that was read, and all three runs passed. So did one at `cf0315db`, in which subscribers had to finish and conflicts needed a cause, and 17 of its short form, and two small runs with no faults.

## Simulated seeds that passed the limit on real time

Twelve of the new seeds that mix open parts with other work did so too. The limit now leaves out the time for which Linux says that a seed's thread waited for a processor.
All twelve then passed, nine of them in 36 to 54 s of real time, so they were starved and did not hang. The first 700 seeds of undrops all passed under that rule.
In all, 400 mixed seeds ran without carried files and 400 with them, and none broke a promise once [two mistakes in the simulation](../reviews/loosened-tests.md) were mended.
The 22 seeds of [the earlier run](checks.md) were not recorded, and could not be replayed.

## A vacuum that took 150 s

**This is not settled.** The independent black-box check ran at `cf0315db`. Slow upkeep came back in the two runs that were starved most, and not in the third. No run found a lost commit or a wrong read.

| Seed | Relays | Load | Verdict |
|--:|--:|--:|---|
| 651355 | 0 | 500 to 620 | **Failed.** One call of upkeep and one of an engine's took over 150 s. The store's nodes, the maintainers and the catalog were not found healthy in time |
| 738072 | 2 | 330 to 640 | **Failed.** Three calls of upkeep took over 150 s, and the maintainers and the catalog were not found healthy in time. Only 796 commits were saved |
| 651355 | 0 | 70 to 220 | Undecided. Its 10,093 commits broke no promise, and every call ended in time, but the judge missed one doctored record, in which `since` was ignored |

That check gives a server one second to say that it is healthy, and the maintainers were tidying tables at the end of both failed runs. Its record does not say whether the slow calls were vacuums or compactions, nor that they ended.
On 738072 its judge again missed one doctored record, in which a saved upsert was called refused.

## `changes` with no result

With a tenth of its rows, for 45 s, `changes` gave a result. All 13,525 acknowledged commits were found, but their median wait was 26 s, and 258 calls were unfinished at the end.

## Not tried

`tenfold-changes`, the runs on separate machines, the stall beside redone merges, Flink's doubled union, Connect's two failed commits, the other undecided seeds, and the observations from before 0.1.0.

## Long-lived handles

| Build | Run | Result |
|---|---|---|
| `7a2b1bb6` | `--veterans 3 --twins 3` for 40 s, seed 269044 | **Failed** in 38 of 39 scenes. Numbers were rounded after a widening, both settings were ignored, batches were saved twice, and unsubscribes fenced nobody |
| `cf0315db` | `check-veterans`, seed 936785 | Passed: 20 scenes of writers and 26 of twins, through 31 faults |
| The same, unoptimised | Its short form, 20 times | All passed |
