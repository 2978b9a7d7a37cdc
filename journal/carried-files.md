# A small commit is one put

An append was two puts in a row: the rows, and then the segment. A dozen commits shared the segment's hedged copies. Nobody could share the upload, so it had none, and it was $5 of the $7.60 that a million commits cost.
Now a small file goes with its request, and lies within the segment or within a pack. [The format](../spec/format.md#writing) has the rule, R17.

## The designs

- **Upload first**, as before.
- **Carry.** The segment holds the files after its frame.
- **Pack first.** The committer writes packs of 512 KiB side by side, and commits each once it is up.
- **Pack beside.** The pack goes up beside the segment that names it. Such commits are undecided until a later segment says that the pack is there, since a 404 or a timeout proves nothing.
  "Try packs that are written beside their segment" has it, far enough to time: answers are held back, but no record is written.

These are from `testing/scenarios/examples/waits.rs`: the shipped committer and two relays in simulated time, on the `s3` profile, with a free processor and links of no limit. Files are of 25 KB, and each figure is one seed.
Waits are p50 / p99 in ms from the call, without a writer's first. Dollars are for a million commits, without upkeep.

| 300 a second for 600 s, with a burst of 100 every 10 s | Wait | Dollars |
|---|---|---|
| Upload first | 105 / 218 | 7.62 |
| Carry, with three copies of a segment | 68 / 179 | 2.04 |
| And chance is no longer taken for a slow link | 68 / 166 | 2.10 |
| And a copy that loses to its twin reads back only the frame, without waiting for that twin | 65 / 133 | 2.21 |
| And five copies where nine commits wait | **60 / 115** | 3.27 |
| The same, but a burst of over 1 MiB is packed | 60 / 117 | 3.30 |
| No files at all, with three copies | 59 / 123 | 2.36 |

| 3,000 a second for 40 s | Wait | Dollars |
|---|---|---|
| Upload first | 103 / 215 | 5.57 |
| Carry only (12 s) | falls behind: 3,124 / 4,746 | 0.24 |
| **Pack first, two copies of each** | **98 / 169** | 0.85 |
| Pack first, three copies | 92 / 155 | 1.07 |
| Pack beside, three copies | 108 / 170 | 1.06 |
| Pack beside, if it could answer with no settling record | 63 / 111 | 1.07 |

A settling record costs a whole turn of the log, which is what writing the pack beside had saved. So packs go first, and no commit is ever undecided for want of its rows.
The last row is what a decision by put-if-absent on the pack's own key could gain. It would make every reader of a fresh segment look for its packs.
Packs have two copies and not three, because 75 MB a second is then already 150 on the relay's link.

Carrying wins up to about 600 commits a second (69 / 141, against 78 / 185 if most are packed), and packing from about 1,000 (p99 179 against 192; at 1,500, 185 against 290). So a committer packs once its segments would carry over 1 MiB on average.

## One kind of location

A carried file keeps its name, and gains a *place*. Segments and packs go when the log is trimmed, and cleanup first copies out the few files that are still needed. So nothing counts references to a shared object, and no live file keeps a neighbour's deleted rows in the bucket.
Pins, restores, the key index and compaction know files by id, and did not change. Engines need paths, so the catalog makes the same copy sooner.

A place has the file's checksum, since a paused writer may fill a trimmed position with other bytes. A pack that a fence has passed is never named, so cleanup can delete packs by their dates alone.

## What readers pay

A new process opens a table and scans all its fresh files, of 25 KB each. These are in simulated time too, and the median of five.

| Commits | Uploaded | Shared | Copying out for an engine: the first time; later |
|---|---|---|---|
| 100, one to a segment | 278 ms, 114 gets | 285 ms, 114 gets | 288 ms and 100 puts; 83 ms |
| 1,000 in 3 s | 882 ms, 1,016 gets | **290 ms, 90 gets** | 841 ms and 1,000 puts; 362 ms |

So Ledgerline's own readers gain, and **an engine's first load of uncompacted files pays the puts that the writers saved**. Later loads look only at new files, and a later `Scan.files()` makes one get for each.
A lone writer's median for 10 rows fell from 96 ms to 48, and for 100,000 rows, which are uploaded, it stayed at 103.

## On a real machine

With `storm` and a burst every 2 s, on 32 cores of which 9 were busy, warm commits took 55 / 127 ms. Those between bursts had a p99 of 105, and the eleven bursts took 85 to 128.
Packing the bursts gave 53 / 139, and spared the commits just after them. Each is one run of 24 s. Three more, while other work filled the machine, had p99s of 164 to 222.

With no files and one hot table (`scale flood`), a profile gave 44% of a relay's time to its sockets' thread, at one HTTP call for each commit. Passes over all waiting requests in each step took about 6%, and are gone.
No other function took over 5% but `memmove`. On a busy machine a core took 12,100 to 14,400 commits a second without them, and 9,400 to 10,600 before, among other changes. 40,000 will take calls that hold many commits.

## What went wrong

- A repair sent an aborted part again with its old place, which a committer refuses. It now copies the files out first.
- An append to an unmounted folder became "unknown", where its upload used to fail first. A folder is now looked at before the claim. In a bucket's outage the unknown outcome remains.
- Bursts looked like the tail, and packing them gained nothing. The tail was the number of copies, and what the losing copies did.
- Key sets of up to 64 KiB ride in the frame, which every reader of the log fetches. Thousands of large upserts a second would need them in packs.
