# The fixes of H5, and a second hunt in keys, compaction, changes and restore

Of `a5d5cf5`, `4e2c5e6`, `09f9ae2`, `a72c25f` and `6c7b82d`, by someone who wrote none of them. Most runs were of `3a1086d`, optimised, on a machine with a load of two to ten times its cores.

| Attacked | Result |
|---|---|
| Six or seven clients and two maintainers, which were killed, frozen and drained. Changes by key, `since`, updates, overwrites, merges, changes of columns, renames, pins, restores from pins, compactions and vacuums, with retentions of 2 to 15 s. In a folder, and on a store that lost replies, throttled, and was late or slow | In twelve runs and 19,000 versions, every scan, count, `get`, self-join and feed agreed with a replay of the writes. No full compaction left a deleted row in a folder's live files |
| A full compaction whose resolver keeps losing its files to cleanup | **It [ended well and left the row](../bugs/erasure-that-could-not-resolve.md).** Fixed |
| `auto-compact` turned off during a long visit | **[Merges went on](../bugs/merges-after-auto-compact-off.md).** Fixed |
| The sixteen turns: 60 threads with self-joins, unions of 40 scans, merges, writes fed by reads, abandoned streams and forks | No deadlock: a turn is held on a task of its own, which waits for no other turn. **[A long `timeout` was ignored](../bugs/plan-ignored-a-long-timeout.md).** Fixed |
| A resolver that dies with the backlog reserved | It holds up no writer, and another takes over after its lease |
| The caches | By reading: handles share only a budget, and no entry. An idle handle shrinks to its share only when it next keeps a frame |
| An index of 30 million keys, built in steps by two maintainers, one killed twice, beside upserts | Lookups, counts and `verify` were right. Spills and doubled work left 5 GB of parts, which cleanup takes after an hour |
| 17 tables dropped and renamed under streams and two maintainers | All were purged, and no visit failed |
| 300 tables of random nested types, through sorts, widenings, drops of members and restores | No compaction or restore changed a value |
| The changes of a restore that brings back a column | **They [lacked its values](../bugs/changes-missed-a-restored-column.md).** Fixed. With those values in the replay, a run of the first kind had 88 wrong feeds without the fix, and one with it had none |
| A restore to a version between a delete and its full compaction | The row stays dead, but its file is live again until the next full compaction. **That [undoes the erasure](../bugs/restore-undid-an-erasure.md).** Since fixed in part |

**The benchmark's audit,** by reading, is as strict as at `9bf93ca`. A plan then had to give the exact count. It must now give the count plus exactly what its unresolved changes took, and exactly their keys and bounds, which come from the writers' records and a hash of the checker's own.
A plan that names too late a first change has too many rows. That a reader applies those keys is shown only by the scans.
`6c7b82d` still demands that a doctored plan voids the run, and fails if it finds nothing to doctor. On a busy machine it may try only a plan with no keys.
`backdate.rs` changes only the dates that cleaners see of segments from before the run, and no check.

Not attacked: H5 itself, which needs an idle machine.
