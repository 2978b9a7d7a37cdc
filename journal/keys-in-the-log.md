# Keys in the log

**The problem.** To fix [D8](bugs/D8-since-misses-appends.md), an append of up to 2,048 rows to a table with a key listed their hashes. A usual record grew from 0.6 kB to 8.4, and every reader, committer and
checkpoint fetched it, for the sake of the few writes that give `since`.

| Option | Verdict |
|---|---|
| List them in an object beside the log | It costs every append a put |
| List them only while somebody uses `since` | The state would need to know that, and the first such write would still have to read |
| Never list them | Two racing inserts of one row each would read each other's files |
| **List up to 16, and let the writer read the rest** | Chosen. The writer already did that for larger appends, so no rule changed |

Only the last was built. The record of an append of 1,000 rows is now under 400 bytes before packing (`tables::since`), and the writer no longer hashes their keys.

Two more things were stored for nobody. An `INSERT` listed its keys as well as claiming them, and now gives an empty list. A record kept its request's guard, of up to 128 ranges for each column of the key.

**An upsert's record** is 16 bytes a key and 380 more, up to 1,024 keys. That stays. Every reader needs those hashes to leave out the old rows, so in an object of their own they would cost each reader a get for each commit.

**The price.** A write with `since`, beside a stream of appends whose bounds take in its keys, now reads their key columns and holds its place for the last look. It used to do so only beside appends of over 2,048 rows.
