# Cleanup, `verify`, imports and lifetimes

## What held

- `verify` and vacuum in a folder, beside writers, transactions, restores, renames, drops, pins and unpins, with a retention of seconds: no false alarm, and no pinned version of a dropped table lost a row.
- A lake with one object removed, for each kind of object. `verify` noticed every loss that changed an answer but one: the lake log's last segment, which held a rename.
- Backups whose checkpoints, hint, index, data, sets, floors or inbox were ahead of the log (D29).
- Rows staged in a copy, by way of a transaction or a pickle (D30). Imports from a table's folder by links and other spellings (D34).
- Wrapping keys of 32 and 64 bits, dates and timestamps, own and imported (H9).
- Views, scans, changes and restores whose versions expired or were purged under them (B1). 1,100 drops (B2).

## What was found, and fixed

- A table could not be dropped if its log was lost or a floor was damaged. A handle that had read it before the damage dropped it so that it was never purged. One glimpse of damage shut a sound log, and a lagging listing let a holder commit after the drop ([B5](../bugs/B5-damaged-table.md)).
- [Vacuum trimmed the verdicts of a table whose log was lost](../bugs/verdicts-of-a-lost-log.md).
- A recent handle on a folder read up to a gap, and committed into it. A relay's second look at a quiet log never looked past its end (D28).
- A long imported file that was rewritten with its old date changed the past (A13).
- A denial of two seconds stopped a reader from closing times for five minutes (A6).

## The changed tests

The key index's test and `vacuum.rs` are as strict as before: a dropped table now has one more floor, because its versions expire before its purge.
The simulation's `Verifier` may list, as `verify` must, and its auditor still may not.
Its check of order had been skipped when the store was minutes behind, in seeds that used to have it. It runs there again, with that lag as slack between processes and none within one.

## A second hunt

- B8 held: an emptied table in a folder was restored by a real segment of 52 MB (8,800 files of 400 columns), through the inbox, and then read and vacuumed.
- S7 was only read, against each way in which a redated file or set is committed before, between or after the fences. Nothing was found.
- A value that had been a key, a partition, an item of a list, a staged row, a refused write and a condition was in no object after its erasure.
- Seven processes wrote, read, vacuumed, verified, renamed and dropped for 70 s with no retention, in a folder and in the store. None got an error, so [the bookmark](../bugs/D28-lost-segments.md) raised no false alarm.
- Lakes within another's folders were left alone by its vacuum.
- Found: [cleanup overwrote a file that was imported from the lake's inbox](../bugs/import-from-the-inbox.md).
