# A repair stores its plan first, and counts what it cannot read as lost

**Problem.** Each step of a repair first looks whether it is needed, so that was thought to make it safe to kill. But the early steps delete the signs of a loss, such as a bookmark that lies past the end, and the late steps need to know that there was one. Only memory held that. A second run saw a sound lake, so it gave a pin no name and raised no fence, and a vacuum then took the pin's files.
The old tests killed it at every write, and passed: their losses had no late step.

## The plan

| Option | Outcome |
|---|---|
| Delete the signs last | Not built. While they are there the log is refused, to the late steps too |
| Store the rehearsal's writes, and replay them | Not built. Writers may come between two runs, and the stored segments would then be decided on top of a log that has moved |
| **Store what was found and accepted, and decide the steps again** | Chosen |

The plan has the logs that were shortened, the losses that the user accepted, and the report. A loss is accepted by its id together with its text. With the id alone, a plan that was forgotten would give up the same table months later, for other damage.
While a plan is there, `verify` fails, and no vacuum releases a nameless pin. A routine vacuum does not look for it, which would cost a request for each table.

A lake log can also lose a pin's name with no trace. That cannot be told from a maker that died, so a repair used to say nothing. It now reports such a pin, and keeps it if the user names it. It mends all else without waiting for that.

## Uploads that a lost vacuum deleted

A handle may commit a staged file after a repair. The repair fences off those whose grace is over, but the lost segments may have shortened the grace.

| Option | Outcome |
|---|---|
| Fence off every earlier upload | Not built. It refuses the staged rows of jobs that were stopped for the repair. Worse, the next vacuum would delete the files of the lost commits, which are the only copy of their rows |
| Fence up to the oldest upload that is left | Not built. A lost commit's file also looks like an upload, and a vacuum spared it however old it was |
| **The cleaner notes its fence outside the log before it deletes an upload** | Chosen. It costs four requests in a vacuum that has found orphans, and none in any other. The note is named for its stamp, so a paused cleaner cannot lower it |

## A damaged log

To give up a dropped table whose log cannot be replayed, a repair asked only for that table. It now takes that log to hold whatever it may have held.

- It is a witness of every transaction that the lake log has for it. So another table's lost part is asked for, where it passed for a transaction that all its tables had lost.
- The lake log keeps verdicts for only ten minutes. So any other table that has lost segments is asked for too.
- Every subscriber that a sound segment, a sound checkpoint or an output shows is asked for, however far it has got. One that none of those shows has no name to ask by, and the table's own refusal says that it cannot be followed.

The same rule ends two refusals. While the lake log had lost its end, a repair stopped at any damaged table, and no drop could get past the lake log. It now offers that table, and asks for each transaction whose verdict only that table may have noted.

## Where it meets other features

A plan is not part of a log, so it ends no backup, and no backup copies it. A lake with a plan gets no first backup. Commits, reads, the catalog and the connectors never look for one. A repair by a read-only caller fails at the plan, before it has changed anything.

**Tests.** `crates/cleanup/tests/cleanup/repair_plans.rs` kills a repair at every write, lets a vacuum come seven hours later, and runs it again. It also passed when it killed at every read too, which leaves the same objects and takes far longer. `python/tests/storage/test_giving_up_too_much.py` has the damaged logs.
