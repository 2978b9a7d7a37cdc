# Sharded resolves

A hunt for rows that are lost, doubled or revived when [maintainers share a table](../sharded-resolves.md), and for hangs, by somebody who wrote none of it. It ran an optimised `a8c1205c`, at a load of 100 to 230 on 32 cores.

Programs ran against it for 38 minutes, two at a time. Only the first nine had undivided attention: the rest were shared with [another hunt](export-and-check-bucket.md). The code was read before that.

## Found

Nothing in the product. One run had four mismatches, because the model's digest overflowed on a 32-bit key. Two more ended in errors of the script, and are not counted.

## Held

| Check | Against | Size |
|---|---|---|
| A stream of upserts on 300,000 rows, with two to four maintainers that had 100 kB to 6 MB of memory for keys, and some too little disk. A fourth sometimes had room for all. Beside it ran a random choice of partial upserts, appends, statements, transactions, overwrites, restores, DuckDB's changes, imports, compaction, vacuum, pins, backups, undrop, a widened key and `maintain --once`. After those nine minutes the store lost replies and landed puts late | The writes, replayed in the order of their versions. The reads were counts, one column, keys, whole rows, and the net effect of `changes` and of a subscription: on new, kept and long-held handles, at past versions, in pins and backups, and by SQL, DuckDB and PyIceberg | 47 runs of 75 to 130 s, of which 25 had no relay, 6 an adopted table and 3 an imported one. 18,110 reads; 35,826 resolves; 61 restores |
| In those runs, maintainers and relays were killed, frozen for up to 14 s, and added. In some a maintainer might not read the imported files, or its temporary folder was a small volume that was filled | The same. After the last write, `status` had to show no unresolved key within a minute | 314 faults of servers. 17 runs met a full disk. The backlog was always gone in 14 s |
| Two of the runs had `CREATE OR REPLACE TABLE` with the same key, on a debug build of `6ff0fd2e` | The same | 10 replaces |
| A shared table in a folder loses up to 70 segments and is repaired, or its backup takes its place. Then it is shared again | An array, at the latest and at past versions, and in pins | 13 repairs; 5 backups; 212 states |

Every run shared its table, and no call hung.

**Not tried:** the resolver's changes after `a8c1205c`, from "Take a batch of changes out of a resolver's map together" on. Nor were tables of millions of rows, a replace that changes the key, a damaged temporary file, keys that are not integers, the JVM's connectors, or wrong clocks. [A later hunt](resolvers-on-large-tables.md) took up all but the last two.

## The benchmark's void run

The benchmark's check of plans demanded that no row of an unresolved change be marked dead. A shard's resolve marks some by design, before all shards have come that far.
With that check, three maintainers on a million rows gave a void run with 93 wrong answers. The 20 that it printed were all counts that were too low, as that explanation predicts.

The new check is as strict. It still demands one exact count, which with no sharded resolve is the old one, and the plan's keys are checked as before. It takes each resolve's shards and version from the log, and the rows in them from its own model, so a resolve that marks too many or too few still fails.
