# What a small append costs its writer

**Problem.** An append of 1,000 rows took 1.1 to 1.5 ms of its process in the benchmark, and a burst of them is bound by that.

A profile of `tenfold`'s writers on a busy machine, at 60 commits a second in each process, is flat.

| | % |
|---|--:|
| The kernel: sockets, wake-ups and page faults | 24 |
| Parquet, of which dictionaries were 7 | 12 |
| The allocator | 11 |
| Tokio | 6 |
| Snappy | 5 |
| Copies of memory | 5 |
| The benchmark's own rows, meters and records | 4 |
| Arrow | 3 |
| The relay's client, the draft, the request and its seal | 11 |

No function has over 6%, and the largest is the allocator's first touch of a block. A process that commits so seldom finds its caches cold each time, so the cost follows the memory that a commit touches more than its arithmetic.

## What changed

- **No dictionary for a column whose values mostly differ.** Only large writes had looked. A sample of 64 rows is enough to tell, and the benchmark's file went from 23.4 KB to 20.2, which every later hop gains too.
- A write that is one small batch is split and encoded where it is. It used to start two tasks, and wait for each.
- A batch with one partition makes one key, and not one for each row.
- The benchmark makes the same rows with fewer calls.

These were timed only together. In three alternating runs of `tenfold` on 32 quiet cores, the whole machine went from 10.3 to 11.3 cores to 8.6 to 9.0, with [merges by spans](merging-by-spans.md), and the writers took 2.8 to 3.1.
In one pair of runs with twelve busier processes, a commit took its writer 877 µs before and 835 after. So the writer itself gained only about a twentieth.

## Not done

| | Why not |
|---|---|
| Zstd for small files | They would be a quarter smaller, but it costs about 80 µs more. The benchmark's commits would also fall under the 20 KB that its rules ask for, so its figures could no longer be compared |
| Differences in place of plain whole numbers | The same, for about 2 KB |
| Keeping a table's encoder between commits | Making one is about 3% of a commit, and a kept one would be cold. It was not timed |
