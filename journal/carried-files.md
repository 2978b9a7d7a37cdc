# A small commit is one put

## The problem

An append was two puts in a row: the rows, and then the segment. The commit's 110 ms was hedged with three copies that a dozen commits shared. Nobody could share the
upload, so it had none, and the user waited about 210 ms at the 99th percentile. It was also $5 of the $8.80 that a million commits cost, and left one object for each commit.

## The designs

- **Upload first**, as before.
- **Carry.** The request encloses the file, and the segment carries it after its frame.
- **Pack.** The committer gathers many writers' files into one object beside the log, and commits them once that is written. It is in `fa4f866` and `bfabee5`, far enough to time: nothing reads a pack back.
  The first form put a whole burst in one pack, and at ten times the load waited 543 ms. The second cuts packs at 512 KiB, keeps two under way, and sends three copies of each. It is the one below.

These are from `testing/scenarios/examples/waits.rs`: the shipped committer in simulated time, on the `s3` profile, with a free processor and a network of no limit. Each is one seed. With relays, a quarter of the
writers fire together every 10 s. A writer's first commit is left out of the waits. They are p50 / p99 in ms from the call, and then dollars for a million commits, without compaction.

| Load | Upload first | Carry | Pack |
|---|---|---|---|
| One writer, no relay, 26 KB | 88 / 209; 12.55 | **42 / 123; 7.19** | 95 / 228; 13.41 (first form, one copy) |
| 300 a second, 2 KB | 98 / 210; 7.25 | **52 / 114; 2.00** | 89 / 172; 5.48 |
| 300 a second, 26 KB | 96 / 212; 7.25 | **60 / 128; 1.83** | 91 / 168; 5.33 |
| The same on `s3-narrow` | 155 / 225; 6.25 | **102 / 165; 1.14** | not run |
| The same with no hedging | 120 / 336; 5.75 | **84 / 299; 0.69** | 142 / 312; 1.37 |
| The same with no relay, and no bursts | 320 / 508; 19.94 | **278 / 471; 13.81** | not run |
| 300 a second, 64 KB | 97 / 212; 7.23 | 72 / 192; **2.66** | 92 / **161**; 5.23 |
| 300 a second, 120 KB | 98 / 213; 7.20 | 92 / 205; **3.94** | 93 / **161**; 5.63 |
| 3,000 a second, 26 KB | 96 / 210; 5.79 | 112 / 225; 4.82 | **92 / 170; 1.30** |

Carrying wins the main job and every quiet table, where a pack is still two puts in a row. Packs win once the bytes are many, since they run side by side and a log cannot. Having both would be the fastest everywhere.
But that needs a second shared object, with its own rules for cleanup, for a load at which carrying is already within its limit of 320 ms. And all those bytes would pass through one relay, three times, which this simulation does not charge for.
So segments carry, and what they have no room for is uploaded as before. **At ten times the load that is 15 ms slower than never carrying** in simulation, and [the measured runs](#measured) are far worse.

## Giving way

| Who uploads the excess | Verdict |
|---|---|
| The writer, after the log refuses it | Not built. A refusal takes a segment, so that commit would wait for three puts |
| The writer, after a relay turns it away at once | Not built. An inbox's leader and a transaction's coordinator could not use it |
| **The committer itself**, which then tells the writer | Chosen. It serves every route, and no commit waits longer than an upload first would have |

The committer's limit is on the bytes of all waiting requests, and not a rate, so it needs no clock and follows the store's real speed. A file has one name wherever it lies, so two copies of a request may take different ways.

| Limit; the writer then uploads for | 3,000 a second, 26 KB | 300 a second, 64 KB |
|---|---|---|
| 4 MiB; 1 s | | 72 / 192; 1.71 |
| 4 MiB; 5 s | 122 / 248; 4.18 | 70 / 192; 2.00 |
| **4 MiB; 30 s** | 112 / 225; 4.82 | 72 / 192; 2.66 |
| 3 MB; 15 s | 112 / 235; 4.82 | |
| 8 MB; 5 s | | 72 / 210; 1.65 |

## Finding a file

The starting idea was a location with an offset and a checksum. An offset depends on the length of the frame, which is compressed and holds the offset. And the committer replays each record as it decides it, before there is a frame.
Putting the files first would need a read from the end of an object, which Azure lacks. So a location has only the position, and a reader fetches the whole segment and looks for the name. That also does the checksum's work:
a paused writer's segment at a trimmed position either lacks the name, or has this very file. The price is that one file costs its segment's bytes, about 300 KB on the hottest table and 4 MiB at most.

Replay does not know how long a frame is, either. It fetches twice the length of that log's recent frames, or 16 KiB at first, and asks again if that was short. So planning does fetch a few kilobytes of rows that it throws away.

## What it costs elsewhere

- Engines need whole objects, so a load copies new carried files out, and pays the put that was saved. `carry=false` is for a table that they load all the time.
- Cleanup copies what is still live when its segment is trimmed. With a maintainer that is the few thousand small files of the oldest retained version, once for each round. With no compaction it is every file, once.
- Tests that counted requests to `data/` could have passed with nothing to count. They now use tables that do not carry.

## A wrong guess about scans

The files of a segment shared its request only while their readers overlapped, and I took it that a scan which opens 256 files ahead always does. But a scan that is short of processor opens one file
for each that it finishes, and so fetched the whole segment again for each. SQL dealt a segment's files to different cores, with the same result. Now they are dealt and opened together, and count as one of the 256.

## Measured

`f2359d8` alternated with `b37665f`, which uploads first, on one quiet machine of 32 cores with a history of 100,000 commits. [Performance](../docs/performance.md#the-main-job) has every figure. All passed their check.
Waits are p50 / p99 in ms. The old benchmark timed only the commit, after its upload, so its waits are not of the same thing. Its whole bill is worked out from its counts of requests.

| | Upload first: the commit alone | Carry: the whole call | Warm, p99 | $ a million, before and after |
|---|---|---|---|---|
| `storm` | 49 / 110, 48 / 103, 48 / 110 | 58 / 159, 58 / 138, 57 / 148 | 136, 126, 138 | About 8.0; 2.60 to 2.64 |
| `corvid`, appends | 50 / 138, 49 / 128, 49 / 135 | 54 / 149, 54 / 142, 56 / 144 | 142, 124, 134 | About 16; 12.7 to 12.8 |
| its multi-table commits | 96 / 201, 95 / 185, 94 / 182 | 164 / 321, 164 / 273, 168 / 288 | | |
| `quiet`, 40 commits | 49 / 163, 45 / 132, 49 / 108 | 54 / 290, 44 / 200, 47 / 182 | 187, 200, 174 | About 15 to 18; 11.5 to 13.3 |
| `storm`, 10 rows | 50 / 124 | 53 / 164 | 112 | About 8.7; 3.87 |
| `storm-narrow` | not run | 103 / 239 | 176 | 2.40 after |
| `storm`, no hedging | not run | 96 / 250 | 236 | 1.32 after |
| `storm-bucket` | not run | 288 / 530 | 460 | 16.5 after |
| `tenfold`, on 200,000 commits | 54 / 142, at `7d0742c`, on a million | **765 / 5,071** | 5,055 | 8.30 after |

The simulation foretold a warm `storm` well: 60 / 128. It left out each writer's first commit, and with those two runs of three miss the limit of 140.
**It was wrong about ten times the load**, where it gave 112 / 225 with a free processor and network. The real store's put slowed to 64 / 456 ms, with 22 cores busy. No run has told the store's part from the design's, so the case against packs is not settled.
An overloaded relay of one thread saved 343 and 415 a second, against 785, 660 and (with a swamped store) 89 before, though much else changed between these commits. Commits of 100,000 rows were not measured.

There is also one run each of `646c2f4` on 7 separate machines, with 3 store nodes of 4 cores, for 30 to 40 s, on a history of 50,000.
Warm appends of `storm` took 67 / 171 ms at $2.42, with a p99 of 151 in a second run, and 57 / 125 with 10 rows. `storm-bucket` took 331 / 591 after the start, at $16.52.
`tenfold` swamped that small store: its puts took 187 ms at the median, and commits 8 s.
