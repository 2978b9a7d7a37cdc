# Histories under faults, millions of rows, and a torn lake log

Of `04af678`, optimised, by someone who wrote none of it. It takes up what earlier reviews had not tried.

| Attack | Result |
|---|---|
| Eight histories of up to five minutes, with a retention of 0 to 8 s. Four named writers sent eight kinds of write to shared keys of three tables, alone and in transactions. Three processes restored, pinned, compacted and vacuumed beside a maintainer. They and the relays were killed, or frozen for up to 35 s, about 1,500 times, and many woke beside their successors. In a folder, and on our store by every route, with clocks up to ten minutes wrong, lost replies, late puts and lagging listings | Held. A model replayed some 8,800 writes and 430 restores, and judged each read, snapshot, pin, `get`, `changes`, `since`, refusal and `resolve`. It caught faults planted in its record. Only about 20 outcomes were unknown |
| Three of those had 80,000 more rows, sets in files of their own, and changes of columns and settings. Nodes were killed or frozen 35 times. In the folder, syncs of files failed all along, and those of folders 33 times | Held |
| Six kinds of write of 4.4 million rows, each against an upsert, a delete by key, other keys, `since` and a compaction | Held: all 30 were saved or refused as documented |
| 150 copies that mixed the lake log's parts from two moments, then read, verified, vacuumed and mended | Snapshots were right or failed, and all were right once mended |
| Going on without a log's last segments, as the error advises | **[Transactions read old versions](../bugs/lost-verdicts-hid-commits.md), and [a pin gave other rows](../bugs/pin-of-a-lost-version.md).** Both fixed. Two more histories on the fixed build met neither new refusal |
| By reading: admission, conflicts, drafts, restores, cleanup, the committer, heads and verdicts, folders, and the store's log and copies | Nothing |

**Seen, and left.** A writer that is shut out, and whose successor has skipped its numbers, can be told that a batch "was saved before" or "has been reached" though it never was. It is an error either way, and nothing is added.

**Not tried.** Renames and drops within these histories, a loss of power, and engines on a log that has gone on without its end.
