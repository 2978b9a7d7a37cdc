# An adopted table keeps to its source's settings, or refuses the write

## The problem

Trials of a data team's jobs, and of other projects' bug reports, found that `adopt` accepted things and then ignored them.

- An Iceberg table whose `current-snapshot-id` was above 2^63 was taken for empty, and a catch-up removed every row. The reader asked untyped JSON for a number, and took "no number" for "no field". Every other field was read in the same way.
- A source that gained a partition between two adoptions left the table with its old ones. Spark's `overwritePartitions()` for one depot then left 1 row of 3. So did a `truncate` partition, which a table cannot have.
- Retention and `delta.appendOnly` were dropped with no word. Constraints, defaults and generated columns got a warning, and were then broken by the first write.

## Reading

Both formats' metadata is now read into typed structs, so a field of the wrong type fails the file and the error names it. Avro's members go through accessors that tell null from unreadable.
A reference that leads nowhere fails too: a current schema, spec or snapshot that is not listed, a branch `main` that disagrees, an empty Delta commit, a version hint with no file, and a partition's value under another name.
Only `_last_checkpoint` may be unreadable, since the log is then listed whole.

Strictness has a price, so three faults of real writers are taken: an unsigned snapshot id, a property that is a bare number, and an empty list of specs.
Avro does not mark a file's end. A manifest counts as cut only if it is shorter than its list says *and* has fewer files, since tools that rewrite paths leave a stale length.

The Avro library refuses a field's name beyond ASCII. It has a hook for that, but one for the whole process, which is fixed at the first parse. So the header's schema is escaped before the library sees it.

## Settings

| Option | |
|---|---|
| Warn | That is what constraints had. A warning is read once, and the wrong write comes weeks later from another program |
| Refuse the adoption | Simple, but every read of such a table is right. It would stop the catch-ups of a team that is half-way through moving, and need a flag in each interface |
| Follow the source's partitions | The right end, but a table's partitions are fixed in its manifests, and `truncate` would still be left |
| **Note it in a property, and refuse the writes concerned** | Chosen. Removing the property is the user's word, and every interface can already do that |

A rule is checked in `admit`, so it holds for every writer and costs no request. It reuses the refusal `unsupported`, and so changes no stored bytes. `delta.appendOnly` is simple enough to apply. Any other rule refuses new rows.
A committer cannot tell a dynamic overwrite from one by a filter, so the two places that know, the Spark connector and the catalog, look at `adopted-partitions`. Flink has no overwrite.

Retention and isolation are only ever raised. Delta's retention is a least time, and to cut 62 days to a source's one hour would expire what pins' owners and subscribers count on. The report says when the two differ.
A setting whose value cannot be read is a rule too. It first failed the adoption, but deltalake and PyIceberg store any text, such as a retention of `30d`, and such tables read rightly.
A Delta writer feature that is not known to be harmless counts as a rule, so the list of settings need not be complete for features yet to come.

## Where it meets other features

- **Compaction, resolves and catch-ups** pass a rule, since they change no row or are the source's own. A catch-up sets the properties anew, so remove them after the last.
- **Transactions and redone statements** are refused at the commit, as a whole. **Restore** counts as new rows, and under `appendOnly` is refused if it takes any.
- **Keys.** An upsert is refused under `appendOnly` even if its keys are new, since a blind write cannot know.
- **Backup, drop and undrop** carry the properties with the definition.
- **Earlier releases' tables** get the properties at their next catch-up. At first no property meant no difference, so a dynamic overwrite could still delete other partitions there. Now each adoption also sets `adopted-settings`, and an adopted table that lacks it refuses dynamic overwrites.
  A flag in the stored adoption would have needed a second way for the user's word, and `upgrade` cannot set a property, since it gives no table a version.
  Their other writes go on. A table that has been written to cannot catch up, so `adopt --settings-only` reads the settings of a table in any state. It is a flag of its own, because a catch-up that succeeded without its rows would mislead.
  Refusing every change of rows until then was built (`e85b1554`) and taken back. That release's manual and warnings said that rules are not kept up, and the refusal would have stopped every stream into such a table at the upgrade, for a rule that few sources have.
  Cleanup goes on too, by the retention that the table has shown since it was adopted. To halt it would have halted erasure without a word, for history that the older release was already expiring.
  `upgrade` now names these tables. It cannot take their settings itself: a table keeps only its source's folder, and an Iceberg source is one metadata file of many there. And any writer can commit that address, so [no command reads there](../SECURITY.md#imports) unless its user has named the place.

`python/tests/adopt/test_metadata.py` and `test_settings.py` hold the cases.
