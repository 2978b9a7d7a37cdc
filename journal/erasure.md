# Erasure

A key was deleted and its file compacted, on a table with a retention of one second. After four vacuums it was still in segments and checkpoints. The first guess was
that an idle table only lacked a checkpoint. Reading every type that holds a value found more, and all but the first had no limit in time.

| Place | Why it stayed | Now |
|---|---|---|
| Segments of a slow table | The log is trimmed to a checkpoint, and cleanup wrote one only if every old version had expired | It writes one if the last is older than 12 hours or the retention |
| A root's `stretch`, and its trace | Each checkpoint handed the bounds of appends to the next, 64 times, and an idle table's last root stays | No stretch lasts over 12 hours, and an idle table's checkpoint has none |
| Runs of a manifest | A removed file stayed listed until a third of its run was removed | A run with removals is rewritten when 12 hours old |
| Pins | They shared such runs, though made after the removal | A pin rewrites them |
| `kept` positions | A dead holder never writes again, even once the table is purged | Overwritten with a blank, since the position need only be occupied |
| The gist | Only a busy log overwrites it | Deleted when stale |
| Posts | An idle lake log got no checkpoint, and nothing leads to a post that nobody took | Cleanup writes the checkpoint, and blanks the post. Deleting it would leave a gap in its lane |

## What was tried

**Cleanup's own kind of checkpoint lost.** The first version let cleanup ask for a scrubbed checkpoint, and committers wrote ordinary ones. The simulation's new checker failed it: cleanup's fence
set off an ordinary checkpoint, which won the race. With three tries, 1 seed of 120 still failed, because each refusal was a record that set off another. Now the table's state says whether a checkpoint
is scrubbed, whoever writes it, and 240 seeds of 240 passed. The losing version was not kept as a commit.

**A fixed 12 hours was not enough** for the table above. Its maintainer compacted just before each vacuum, so it was never idle. The age is now the lesser of 12 hours and the retention.

Not built: scrubbing every run in the first checkpoint of each day, which would put all of a large table's rewriting in one checkpoint; and dropping bounds from stretches, which would send
every long serializable job to the log.

## The bound

A root holds nothing that left the table more than 12 hours before it. With a vacuum a day, such a root exists within two days. It is the floor one retention and a day later. The Iceberg cache
can be written until the old version expires, and lasts two more days and a vacuum. So the promise is the retention and four days. The maintainer used to vacuum an idle table weekly, and now does so daily until then.

## The price, which was not measured

No request is added to a commit. A run with removals is rewritten up to twice a day, and for every pin, so a pin of a large table that is being compacted writes more than it did.
A write that began before a scrubbed checkpoint checks that stretch by the log.

## A table chooses its age

One dead row had its file rewritten once that was 28 days old. Scattered updates touch every file, so by arithmetic a lake of 6 PB would be rewritten every month: 2.5 GB/s, and 13 PB of replaced files in 62 days of retention.

| Option | |
|---|---|
| **A property, `erasure-age`** | Chosen. It is no change of format: a release that ignores it only erases sooner. The default keeps the promise above |
| Deletes ask for erasure, and updates do not | Not built. The set of dead rows does not say why each died, so it takes a second set in the manifest. An update can also be what removes a secret |
| A longer default | It would break a promise without anyone's asking |

With `never`, a file is rewritten when a fifth of it is dead. At 0.1% a month that is after 17 years. A test deletes one row in a hundred each month for 20 months under a maintainer, which writes nothing until the last.
The search of a large table for old files also finds its worn ones. So whatever the age, it comes at least every 42 hours.
