# A core with no SQL

In 0.1.0 every writer linked DataFusion, and so did the benchmark, for which a newcomer waited 25 minutes.
Outside SQL itself it did three things: conditions and new values, the `TableProvider`, and compaction's sort.

| Crates, by `cargo tree -e normal,build` | 0.1.0 | Now |
|---|--:|--:|
| `ledgerline` | 342 | 287 |
| `ledgerline-bench` | 440 | 388 |

## Conditions

| Option | Verdict |
|---|---|
| A small evaluator in the core | No. [one-planner.md](one-planner.md) records what two meanings of SQL cost |
| A Cargo feature | Strings would still work. But features add up across a workspace, so the core would never be tested without it |
| A planner that is registered at run time | Strings would still work, but a program that forgot the planner would fail only when it ran |
| Traits, which `crates/expr` implements | Chosen. A Rust program writes `sql("kg > 50")`, and the compiler finds each place |

There are three traits because there are three moments. A `Plannable` is given before the table's definition is known, and is planned again
on a retry. A `Condition` tells which files and keys matter. A `Formula` is bound to the columns that one reader decodes.

The benchmark's filters were ranges of one integer column, so it implements the traits in plain Rust. Its times to plan a scan no longer include parsing a line of SQL.
The Iceberg catalog still links DataFusion, since it plans the SQL in `ledgerline.replaces`.

One trap: Arrow's names of time zones came through a feature that DataFusion turned on. The workspace now asks for `chrono-tz` itself.

## The sort

DataFusion's sort counts batches in rows, and 385 lines steered it round long rows and lists. Ours counts bytes. It sorts pieces of up to 2 MiB as they come,
four at a time, merges them into a run when the memory is full, and merges the runs. The runs of one merge share an unnamed file.

These are whole compactions of four columns, **in unoptimised builds** on a busy machine, as wall seconds / processor-seconds / peak MB.
The first four rows are the worst of three alternating runs, and the others are single runs. The final sort has not been timed in an optimised build.

| | DataFusion's | Ours |
|---|---|---|
| 2 million rows by an integer | 7.1 / 20 / 444 | 6.1 / 17 / 485 |
| The same by text, with many ties | 9.8 / 29 / 441 | 9.2 / 18 / 549 |
| 16 partitions of rows of 20 kB (three columns) | 6.2 / 12 / 569 | 3.5 / 12 / 649 |
| 2,000 files of 20 rows | 1.8 / 2.8 / 160 | 1.6 / 2.3 / 142 |
| 8 partitions of a million rows | 56 / 87 / 839 | 30 / 75 / 1,140 |
| 12 million rows by text, which spill | 107 / 201 / 1,112 | 59 / 122 / 1,126 |

The sort's own allowance is as it was. The process's peak, which includes the readers and writers, is up to a third higher.

What failed:

- **Sorting all the held rows at once.** Every tie missed the cache, and nothing overlapped with it. The first two rows took 8.1 and 11.9 s.
- **Making the output on a pool of threads.** The third row peaked at 900 to 1,000 MB, and at 850 once held rows counted twice. The allocator was blamed, wrongly:
  in one task that yielded after each batch, it was still 800. Sorts that go in step fill all their writers at once.

## The demo's build

| Profile | Processor-seconds to build | The demo's run: processor-seconds | Its appends after the start: p50, p99 |
|---|--:|--:|---|
| `release` | 3,360 | 74 | 134, 562 ms |
| `demo` | 1,320 | 109 | 135, 584 ms |

Each is one clean build and one run, on 32 cores under a load of 40 to 90. With four jobs, the `demo` build took 7 minutes 9 seconds there, and its run 47 seconds.
The store has since got four codegen units, as it held up the last crate for most of a minute.

Held to four cores, `make demo` from a fresh clone with no crates fetched then took 8:28 while the machine's load was near 100, and 7:30 while only the other cores were busy.
Four cores are barely enough to run it. Its appends had a median of 0.4 s in the first run, but of 6 s in the second and 5 s in a third, on an idle machine. None lost a commit.

So leaving out DataFusion was not enough. Arrow and Parquet took about 950 s of the `release` build, much of it for kernels that have no feature to turn them off,
and which SQL needs to be fast. Our own crates took about 1,100 s. Hence a profile, which leaves the product alone. Its changes were measured only together:

- One codegen unit and `opt-level = "s"`, at which crates share their generic functions. With the format's decoders compiled once, `inbox` went from 171 s to 11, and `commit` from 204 to 55.
- No optimisation for 20 crates that the demo hardly calls. `arrow-cast` went from 178 s to 21.

Parquet's codecs stay, since an import may need any of them.
