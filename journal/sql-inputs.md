# Frames, parameters and named writers in SQL

**The problem.** SQL could not see a frame, so a pipeline made and dropped a real table for each batch, and leaked one at each crash. Values had to be pasted into the text.

## Frames

A statement may read a source several times: to look up keys, to be redone, or to be tried on three snapshots. A stream gives its rows once. So a frame is copied whole first, into an eighth of the memory and then into a temporary file.
The copy also keeps a lazy result from seeing later edits of a NumPy array. It has the types that a table would give it, so the planner never meets Polars' views or pandas' categories, on which the fuzzer has not tried it.

## Parameters

| Option | Verdict |
|---|---|
| DataFusion's placeholders | They are bound after planning, so they cannot give a version, and the checks of parsed SQL would not see their values |
| Replace tokens before parsing | The parser takes a text for a name in some places |
| **Put constants into the parsed statement** | Chosen. A parameter means what its literal would, and skips the same files |

Only the last was built. In `ORDER BY` and `GROUP BY` a number picks a column, so a bare parameter is refused there.

## Named writers

A second commit with the same sequence would pass for a repeat, and be dropped in silence. So a script with a writer must make exactly one commit, which is checked before any of it runs.
A repeat is run like a first try, since looking at the writer's state would cost every call a round trip. If it fails on what the first try wrote, it gets the first answer.

## Timings

A debug build on a folder, through Python, on a busy machine. These are medians of 9 small calls or 3 large ones, so only the ratios count.

| Rows | Merge through a real table | Merge from a frame | The command, summing a file |
|--:|--:|--:|--:|
| 100 | 402 ms | 78 ms | 99 ms |
| 200,000 | 1,668 ms | 1,243 ms | 198 ms |

A query takes 6.2 ms with two parameters or two literals. In one run, a list of 10,000 took 587 ms as a parameter and 533 ms as literals. Summing a frame of 10 million rows takes 0.64 s.
