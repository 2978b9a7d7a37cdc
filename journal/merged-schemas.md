# Writes that bring their own columns

**The problem.** A source that gained a column stopped its pipeline until someone altered the table, and writers that altered it at once refused each other.
A file knows its columns by id. Two writers that each add a column choose the same id, so one's values could be read as the other's.

## The design

A change could already carry both files and a definition, and is refused unless that is the next revision. So the log needs no new rule and no feature. [The specification](../spec/format-data.md#writes-that-change-columns) has what a writer must do.

| For the loser of a race | Verdict |
|---|---|
| Alter first, and then write | A failed write would leave its columns, and make two versions |
| Run the call again from its rows | A transaction that has read cannot be run again, and staged rows are in another process |
| Give new fields random ids | `left_out` and `unfilled` rest on ids that only rise |
| **Grow the winner's definition, and write its own files again by name** | Chosen. If the winner added just the same columns, no file is written again |

Only the last was built. A write takes all its rows before it uploads any, in memory and then in a temporary file. Otherwise a column that came late in a stream would leave files of one revision with different fields.
It also reads the latest definition, where a plain write goes by the last one seen. By an old one it would write to a dropped column, and not add that again. That read is why `merge_schema` is off by default, beside the misspelt names that it would make columns of.

A rename, a drop or a restore during the race makes names ambiguous, so that is a conflict. A lone append or upsert of up to 64 MiB is then made once more.

## What the tests found

`tables::merge_schema` races four writers in simulated time, by relay, inbox and directly, with lost replies and a process that drops columns. It holds every version against a plain model.

- A transaction wrote `f`, read the table after `f` was dropped, and added `f` again. It saved only its later values (1 seed of 36). Its files had been written again, and no longer told their first revision. The draft now remembers that, and is refused.
- An upsert that keeps values took a lasting refusal over its definition for stale values, and copied them again until its timeout (2 seeds of 500). It is now refused at once.

After both fixes, 500 seeds passed. Its usual 36 seeds fail if no file is written again, or if a draft that was outrun reads by its own ids.

## What it costs

A debug build on a folder, on a busy machine, in milliseconds. These are medians of 3 to 9 calls. In a bucket, reading the definition adds a round trip.

| Rows | `append` | With `merge_schema`, and no new column | With a new one | Losing a race, with the rival's commit | The command, without and with it |
|--:|--:|--:|--:|--:|--:|
| 100 | 12 | 13 | 14 | 42 | 91, 82 |
| 200,000 | 285 | 326 | 374 | 760 | 385, 484 |
