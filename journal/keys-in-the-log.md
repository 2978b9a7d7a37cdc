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

**The price** was that a write with `since`, beside a stream of appends whose bounds take in its keys, read their key columns itself and held its place for the last look.

## The committer reads them

**The problem.** That look takes about six of the writer's round trips, and the whole table waits. From 250 ms away the relay aborted it until its patience had grown enough, so an `INSERT` took over 20 s, and the streams lost 40% of their rate.

| Option | Verdict |
|---|---|
| Give a far writer more patience from the start | The write would land in about 4 s, but each would still stop the table for 1.5 s. No design in which the writer makes the last look can do better than one round trip |
| List more keys | It moves the limit, and every reader pays |
| Have appends send their keys to the committer, which would not store them | It adds a third to the bytes of every append, for the sake of a few writes |
| **Have the committer read the files** | Chosen. It has most of them in memory, and it is next to the rest |

A guarded write is held back from the next segment while the doubtful files ahead of it are read. The files of that segment are read at the same time, while it is being put, so the write is ready for the one after.
The keys reach `admit` within the guard, and a file without them refuses the write as before. So the rule is the one for listed keys, and the old way remains for imports, for files of over 16 MiB and for over two million rows.
The committer's crate knows no Parquet, and is given a function.

Simulated on the `s3` profile with a relay, beside three streams that each append 40 scattered keys and then pause for 80 ms. Each row has 15 upserts with `since` over three seeds, from the call that asks for the version. Times are in ms, before and after.

| Round trip | Appends' files | The write's median | Its worst | The streams' mean | Their worst |
|--:|---|--:|--:|--:|--:|
| 0 | Carried | 164, 142 | 1,096, 492 | 71, 48 | 393, 207 |
| 0 | Uploaded | 793, 198 | 1,147, 542 | 150, 99 | 582, 216 |
| 80 | Carried | 2,138, 415 | 4,650, 1,440 | 119, 49 | 1,108, 146 |
| 250 | Carried | 8,347, 960 | 13,767, 2,582 | 129, 44 | 3,056, 135 |
| 250 | Uploaded | 9,898, 1,243 | 15,109, 3,249 | 221, 97 | 3,561, 273 |

A statement that names its keys has the same guard, so appends of other keys no longer cost it a pass and the lock. Nothing is stored, so backups, cleanup and readers see no difference.
A writer that may not read a table can learn from a refusal that a key was appended lately, as it could for short appends. A relay that may not read a file leaves it to the writer.

**What is left.** A partial upsert that loses to a stream of its own keys must copy their values under the lock, and a barrier holds its tables. Both still cost a far client's round trips.
