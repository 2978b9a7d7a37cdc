# Under 300 upserts a second, most reads never ended

**Open.** On 100 million rows the maintainer falls behind, and the workload's readers with it. `a_maintainer_merges_small_files_while_it_builds_an_index` shows one cause, and is expected to fail.

**Showed.** In `changes` on 3 million rows, 445 of 517 reads never ended, and their process grew to 4.5 GB.

**Cause.** A plan turned every unresolved key into a row id. That took most of the index or all of the keys, and thousands of small files, for each reader. Nothing bounded how many did so at once.

**Fix.** A plan carries the keys and opens no file, and a count with a filter reads by them as a scan does. What needs ids (a whole count, an engine's load, a restore) takes one of four turns that a process has for a lake, and holds nothing while it waits. A resolver needs no turn. A search passes over an upsert's file if none of its keys has changed since.

One run of each, on an idle machine of 32 cores, with ten plans a second from 300 handles on one thread:

| `changes` | 3 million rows, 90 s | 100 million rows, 120 s, `rest_s=15` |
|---|---|---|
| Reads that were right, and wrong | 995, 0 | 476, 0 |
| Refused, and unfinished 20 s after the end | 0, 0 | **443, 185** |
| Scans that ended | 6 of 6 | 5 of 5 |
| The analysts' memory, and its last third over its middle | 4.9 GB, 1.07 | **7.1 GB, 1.67** |
| Compactions, and the most small files | 45, 6,843 | **2, 35,840** |

The second run was not profiled. Its maintainer had half the usual time to index the table first, and it neither resolves nor compacts until it has. In the first, a warm read still took 2.7 s at the median, and the memory comes to 16 MB for each handle.

**Test.** `crates/ledgerline/tests/tables/crowds.rs` counts the files that are opened. The benchmark's check of a plan changed with the plan: its rows must be the version's, plus exactly those that the replay says its unresolved changes took.

**Cost.** `Plan` has a field `superseded`, and its `dead` no longer has those rows. A fifth count waits, and is refused after a minute.

**Tried.** Commit `1e6a1d0` gave resolving and small merges a task each, and had counts learn their rows from later resolves, which changes the format. Ten plans a second of 100 million rows still saturated one thread there. Neither was taken over.
