# A subscription stops where a column's values go

**Problem.** A subscriber knows columns by name, and keeps sums or copies under those names. A drop takes a column's values away, a restore brings them back, and a new column or a rename can give a name other values. None of that changes a row, so the changes said nothing, and a sum had 25 kg for 5.

**What was tried.** Each attempt described the event as rows, and each needed the version before the drop, or a batch that happened to fall in the right place.

| Attempt | What went wrong |
|---|---|
| [Tell of a drop when a restore undoes it](bugs/a-subscriber-counted-a-restored-column-twice.md), by updates to null | A subscriber with a batch in between was told nothing |
| [Keep the version before the drop in the subscriber's record](bugs/restarted-subscriber-missed-a-drop.md) | One with no name has no record. Once that version expired, one with old rows got `ExpiredError` for good, and one without got no error |
| Hold `passed()` before the drop | A Flink job's checkpoint expired after a plain `DROP COLUMN` |
| [Update every value to null when its name is reused](bugs/subscriber-missed-a-replaced-column.md) (`c4925a32`, `6958c711`) | A copy of an append-only table got each row twice more, and in the columns of a later version |

**Decision.** The subscription raises `ColumnsChangedError` before such a version, until the program accepts it. `changes/columns.rs` compares the definitions on the two sides of one commit, so it needs no older version and no memory, and a process that is started again stops at the same places.

- **The accepted version is a batch of its own,** even with no rows. At first `accept` was to let the place move on by itself. But then a stage resets its sum in one commit and moves its place in another, and a slow twin can reset it again after later rows. With a batch, `done(transaction)` saves both at once, and nothing new is stored.
- **`accept` does not return that batch.** A write with `merge_schema` can reuse a name and bring rows, and a caller that ignored the result would lose them.
- **The remedy is to read the columns at that version,** and not to reset them. A reset is right for a drop, but not when two columns swap names.
- **A reused name stops again after its drop has.** It may have been freed by a rename, which stops nobody, and the rule would otherwise depend on what this subscriber had seen.
- **A list of columns also narrows the batches,** or a program could use a column that it does not stop for. Such a subscriber also stops when a listed name is renamed away or into the list, since it is not given the column under its other name. It is given the key too, so it stops where the key's columns swap names. At first it did not, and a copy filed rows under the wrong keys.

**What goes on.** Beside 100 appends, 10 added columns stop a subscriber 0 times, 10 renames 0 times, and 10 drops 10 times. One that lists other columns stops 0 times in each case. At `e26faa0a` none stopped, and the model test below had a wrong sum by version 7 with each of its seeds.

**Ranges.** `changes(after, through)` is not refused. Its caller chooses both ends, and it is exact for the earlier version as shown in the later one's columns. `changed_columns` names those that differ between its ends. A drop and its restore within one range still come as updates.

**Connectors.** A running job already failed when a column that it read was no longer as planned. But one that was planned again and restored went on with the old column's state. Spark's batches and Flink's now both go through `Changes::planned_by`, which stops for the job's own columns until an option accepts the version.
Jobs go by field ids within one plan, so a plain rename does not stop them. The cost is that a new job which starts before such a change needs the option too, since a checkpoint does not say which plan made it. Connect has no source.

**How it meets the rest.**

- A place of 0.3.0 may lie past a drop that it has not been told of. Its record says so, and it stops at the next commit. The columns come from the definition's former names, so the version before the drop may have expired. That list can name a column too many, which the remedy makes harmless. Earlier releases noted nothing, so their places stop only when the name is used again.
- A stopped subscriber's place holds back expiry as any other does, which keeps the version that it must read.
- A transaction, an Iceberg client and an adoption's catch-up change columns by a commit with a definition, like any other. The drop of a table and its undrop change no column.
- Relays, read-only callers, backups and repair see only the log and the places, which are as before. So are the model and the simulation, which know no columns.

**Tests.** `api/test_subscribe_columns.py` has the cases. In `api/test_subscribe_model.py` two processes of one name lag, die and race beside random writes, changes of columns and restores, and their sums must be right at every place. The black-box check's `--veterans` requires a stop at just the versions that pass a name on.
