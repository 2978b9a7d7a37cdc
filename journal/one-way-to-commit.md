# One way to commit

**The problem.** A reader could follow an append as far as `draft::commit`, and no further. `Draft` had 40 fields. Six functions committed drafts and called each other:
one for plain writes, which tried seven remedies after a refusal, and one each for writes in doubt, new columns, statements, slow upserts and yields. Five of them had a loop, and four types made passes.
A remedy that one loop knew was missing from the next, so a transaction that yielded had its own copy of three. Five places decided whether a failed write was a repeat.

## What there is now

| | Where | |
|---|---|---|
| The effect | `draft/effect.rs` | Files, dead rows, keys whose rows go unseen, columns, offsets |
| The conditions | `draft/conditions.rs` | Claims, `since`, ranges, reads, and what the write took from the definition |
| The loop | `commit/src/rebase.rs` | Sends the write. After a refusal it makes passes, or asks the write to rebase. The simulation runs this same loop |
| The remedies | `draft/rebase.rs` | `Unmet` names the condition that a refusal is about, and one `match` has the remedy for each |
| Repeats | `commit/src/repeat.rs` | Every error of a named writer passes through here, and the committer's own rule decides |

A commit is now a list of drafts that are sent as they were made, and a list that passes keep up to date. A statement, a slow upsert and a yield each move a draft from the first list to the second.

## Options

| Option | Verdict |
|---|---|
| Split the stored `Change` into an effect and conditions too | Not done. Its fields are one map in stored segments, so the two halves would have to be flattened. Serde buffers a flattened map before it decodes it, on the path of every reader and committer. The draft builds the effect's half first, and then adds the other |
| Have the committer name the condition, in a new kind of refusal | Not needed. The reason and the table already tell a writer which of its conditions failed. Only two reasons have two meanings, and the draft's own state tells those apart: a write that has read nothing can get `read_changed` only for the fields that it left out |
| Keep the loop in `ledgerline`, beside the remedies | The simulation has stand-ins for rows and no drafts, so it would have needed a copy of the loop |
| Get a repeat's first answer by committing an empty batch, as tables did | It cost a refused record, and needed its own test of the writer's sequence. Reading the table's state gives the same answer |

## What changed for users

Nothing was meant to, and no test was changed. Three things differ in their requests:

- A remedy applies to the table that the refusal names. Before, a compaction in one table of a transaction made an overwrite of another keep its files too.
- A remedy that comes under the table's lock releases it, where a yield used to try again at once. That can cost a yield one more round.
- A repeat that fails before its commit writes nothing to the log.

## Size

The change adds about 330 lines of source, mostly the headers and fields of new types. `crates/ledgerline` has about 16,200, where the aim was 12,000.
Moving out what needs no table (conditions in plain Rust, rows as they are given, compaction's plans and sorts) would take away about 1,900.
The rest are methods of `Table`, `Changes` and `TableView`. In crates above this one they would become traits that every Rust program must import, for no gain to its users.
They could go below it, if `TableView` were split into a handle and a reader of one version. That has not been tried.
