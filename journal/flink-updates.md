# Telling an update from a delete in Flink

A sink that writes some of a table's columns must not delete a row that is only being updated, and must delete one that is gone. Flink gives an update as two rows, and a barrier may come between them.
With a checkpoint every 100 ms, updates of 200,000 rows wiped all 200,000 values of an unlisted column.

| Option | Verdict |
|---|---|
| Only a key's last row counts in a staged change | Built, and taken back. A barrier between the halves still wiped the columns, and a true delete brought values back |
| The source gives each old row right before its new one | Not built. It must hold a commit's old rows in memory, it changes the order by which checkpoints count rows, and it cannot pair the rows of a table with no key |
| The source sends no barrier from a commit's first old row to its last new one | Chosen. The order stays, so older checkpoints resume. It delays checkpoints, so it is on only ahead of a lake's sink with a key |
| The sink holds every retraction across a barrier | Not built. Deletes would come a checkpoint after the rest of their transaction |
| The sink holds a retraction until the barrier, and longer only if the job may part an update and the table has unlisted columns | Chosen |

Flink's own operators also turn updates into a delete and an insert: an aggregate whose group is empty for a moment, an outer join, a rank, and the materializer ahead of a sink whose key the planner cannot derive.
Nothing in such a row tells it from a true delete. `Upstream` finds those operators in the job, and behind them the sink holds deletes too.
So there, a key that is truly deleted and comes back within one checkpoint keeps its unlisted values. The other choices were to wipe them at every update, or to refuse `INSERT INTO t (id, total) SELECT ... GROUP BY id`.
