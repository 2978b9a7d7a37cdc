# Dated resolves, counts, and merges by the key index

A hunt for rows that are lost, doubled or revived in [dated resolves and counts from the manifest](../ids-in-hindsight.md), and in [`MERGE` and `INSERT` by the index](../merges.md), by somebody who wrote neither. It ran an optimised `6b38455c` on a busy machine.

It took 50 minutes in all, with the fixes, the timings and the reading of the code. The two parts shared that time, so neither had half an hour of undivided attention.
Programs ran against the first for about 40 minutes, and against the second for about 35.

## Found

- **Wrong answers:** [staged edits killed a row that had already gone](../bugs/staged-edits-killed-a-row-that-had-gone.md), which doubled a key and left `count` too low. Fixed. No random run found it, since none gave a writer stale ids.
- Java's `Where` on a whole key did not use the index, though the specification says that conditions do. One row of eight million took 66 MB. Fixed.
- From reading, the splits by which Spark and Flink read do not use the index either. Open.
- `verify` compares the count of dead rows with their set, but does not notice a dead id that lies in no file. Open.

## Held

| Check | Against | Size |
|---|---|---|
| Racing upserts, partial upserts, deletes, appends of existing keys, statements, transactions, overwrites, restores and DuckDB's changes on 400,000 rows. Beside them ran compaction, vacuum, pins, backups and undrop, and maintainers and relays were killed, frozen and added. In six runs the store lost replies, throttled and landed puts late | The writes, replayed in the order of their versions. The reads were counts, one column, keys, whole rows and the net effect of `changes`: on new, kept and long-held handles, at past versions, in pins and backups, and by SQL, DuckDB and PyIceberg | 16 runs of 30 to 80 s; 7,013 reads; 109 faults of servers |
| Writers that yield, stay ahead or come through the catalog, all on the same 400 keys of 280,000, beside restores and a key that is widened and renamed | Each version's count and sum by ids against those by keys, and no key in two rows. This has no model of the values | 17 runs; 5,774 versions. Spark's connector saved about 260 statements, Trino 160 and PyIceberg only 5 |
| A folder that loses the end of its log, and is repaired | A model of every version and pin | 44 losses. For 7 gaps in the log the repair was refused, and the segment put back |
| 12 million rows, with 1.3 million under one key, 5 million unresolved keys, merges of up to 2^20 keys, a restore and a pin | Arrays | 15 states |
| Random `MERGE`, `INSERT`, `UPDATE` and `DELETE` on 72,000 rows, with 14 kinds of key, alone or in pairs, and nulls in the source. Between them came transactions, restores, overwrites, compaction, widening, and damage to the index or an old copy of it | DuckDB's rows and counts | 83 tables; 3,090 statements and 650 refusals; 194 injuries |
| 20 sources of other types whose values are near a key, for 13 types of key | A twin table with no index | 1,560 statements, of which both refused 1,090 |
| Four handles that merge and insert the same 40 keys, beside restores, compaction, widening and deleted parts of the index | A model of every version, of each statement's count, and of each refusal of a duplicate | 4,093 versions; 599 refusals |
| Parts, roots and a resolve's sets in the store, each missing, empty, cut short, zeroed, shifted or lengthened | Arrays, on kept and new handles | 32 cases |

No call of the product hung.

**Not tried:** imported and adopted tables, Flink and Connect, wrong clocks, a store of several nodes, a maintainer too small for its keys, a gap that `repair` accepts, and writes to a backup. Changes to existing tests were not reviewed.
