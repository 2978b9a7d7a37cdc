# Resolvers on millions of rows

[The first hunt](sharded-resolves.md) ran before the last changes to the resolver's map and to its following of the log, on small tables with integer keys. This one is of those changes, by a model that wrote none of them.
It wrote [two fixes](../pace-of-resolves.md#being-behind-must-add-no-work) that were in the build, which was optimised and had assertions.

The code was read first. Programs then ran against it for 40 minutes, in 16 runs of 150 s, at a load of 100 to 230 on 32 cores. Their results were read between other work.

## Found

No row was lost, doubled or revived, and no call hung. Four reads by key were refused, because the script had not yet learnt of a replace's new key.

- **A frozen maintainer holds up its shards.** With one frozen, a flood of deletes left 26 million keys unresolved. Beside such floods a `count` took up to 35 s, a sum 49 s and a partial upsert 62 s.
- In that run all four maintainers logged that they were slowing the writers, though only one can hold the reservation.
- A damaged temporary file costs a reading of the keys, as it should. Its error advises a folder with more room, which would not help.

## Held

| | |
|---|---|
| Tables | 2 to 4 million rows. The key was text, a UUID, bytes, a 32-bit integer, a decimal, two texts, or a date with a time and a boolean |
| Maintainers | Two to four, with 1 to 120 bytes of memory for each row. Twelve runs shared their table, and in nine a maintainer had over 80 temporary files. They read the keys 217 times, and tried 17,814 resolves from their maps |
| Faults | 26 kills, 44 freezes of 2 to 55 s, 22 maintainers added, 15 frozen relays and 5 damaged temporary files. Five runs had no relay. In eight the store lost replies and landed puts late |
| Changes by key | 335 million keys, some of them hot, in 11,056 upserts, 682 partial ones, 2,344 deletes, 1,304 calls of `apply`, 1,371 transactions, and 269 changes of about 800,000 keys. Those floods had the writers throttled in five runs |
| Beside them | 274 deletes and updates by a condition, 26 restores, 14 replaces with a key drawn anew, 29 changes of columns of which 4 widened the key, 25 compactions and 32 vacuums by hand, and 40 backups. Four runs had a retention of 45 s |
| Reads | 1,424 counts, 695 sums, 1,517 lookups and 375 whole scans, on new and kept handles, at the latest and at recent versions, and in backups |

Each read was compared with arrays on which the writes were replayed in the order of their versions. As a control, that check failed when one delete was left out of the record.
After each run `verify` passed, and the backlog was gone within 6 s.

**Not tried:** a release build, thousands of commits a second, a full disk, wrong clocks, repair, SQL's reads and the JVM's connectors.
