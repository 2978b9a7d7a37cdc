# Doubled keys, stops at columns, and Connect's starts and deletes

A model that wrote none of the code attacked [the refusal of a doubled key](../rows-of-one-key.md), [a subscription's stops](../stopping-at-columns.md), [values with no type](../values-with-no-type.md), [Connect's start](../connects-start.md) and [its support for Debezium](../connect-and-debezium.md).

## Found

| Fault | Now |
|---|---|
| A partition that began with tombstones whose keys were not the table's lost those deletes | The next record with a key fails the task, and text like `Struct{id=P1}` does at once. A partition with no such record stays a known issue |
| With an integer key, such tombstones became dead letters while the task ran on | They fail the task |
| After its group expired, a task read a renamed table's record that was newer than all its successor's. It said that the topic was made again, and its advice would have doubled rows | With the same topic id, the error gives both causes and the offset for each |
| A subscriber that listed its columns passed a swap of the key's names | It stops |
| Under `merge_schema`, a CSV file's new column of `""` or of spaces was read back as null | It is text |
| A new column's `[]` or `{}` was read back as null in silence, and `create --from` made text of nulls in silence | Both warn. The first is a known limit |

## What held

- **Connect on a real broker.** Random histories of eight runs each mixed renames, expired groups, crashes, and changes of offsets that succeeded or failed, with no route, one route and two. Every record was saved once, or the task stopped and went on rightly from the offset that was set. No worker was killed during a first start: those states were only reasoned through.
- **Debezium** on three partitions with three tasks, with long values, deletes and changes of keys. That is now a test.
- **Ranges.** In 140 random histories, sums by name followed `changes(after, through)` or a subscription with listed columns, through drops, swaps, renames and restores. None was wrong once it had taken `changed_columns` afresh. A program that ignores that list can be wrong, as it could before.
- **Doubled keys** whose rows differ only as null and empty, as 0.0 and -0.0, or in how lists are nested are refused. Changes that Java staged are refused, and can be committed once the key is mended. Flink and Spark stage theirs in the same way, but were not run.
- Listed columns on an adopted Delta table and on its partition's column, and drops within lists and maps. Untyped parts within a map are refused.

## Changed tests

All that changed with these rules are as strict, given the refusals, but for two cases of `test_subscribe_columns.py` that had gone and are back: a copy gets no row again when a name is reused, and a nested field may have a dropped column's name.
`slow_upserts.rs` now repeats a key's values where it appends, and `test_a_slow_upsert_that_is_redone_judges_the_rows_that_it_missed` has the rows that differ.
Connect knows the core's refusal of a doubled key by its words. `partialRecordsForDoubledKeysFailTheTaskAndLoseNothing` meets the real refusal, and fails if they change.
