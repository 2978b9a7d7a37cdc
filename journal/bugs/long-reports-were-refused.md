# Relays refused every report of a table with many changes

**Found by** an independent test of the lake at its limits, run by a model.

**Showed.** At 350,000 changed keys a second, each read fetched 27 MB from the bucket, where at 75,000 it fetched nothing. At 600,000 on twelve cores, half of all reads never ended.

**Cause.** A report of over 4 MiB was refused, which is 262,144 keys. Checkpoints came every 32 positions, whatever those held. So every reader replayed the log itself, with the rows that it carries. That slowed the store, positions came further apart, and each held more keys.

**Fix.** There are three parts.

- Keys count towards a checkpoint, eight as one file.
- A long report comes in sections. The relay leaves the oldest out and keeps them, and the caller asks for each. This holds for the latest head, an old one, and one that another relay passes on.
- A caller holds its last long report, so its next read of that table brings only what is new.

A higher limit alone was the simplest option, and halved the reads' median in the test that found the bug. It only moves the cliff to the largest message, and one reply of 48 MiB holds up its caller's commits. To page by asking for the head again needs no memory in the relay, but a far reader then chases a head that moves 10 MB a second.

Readers still go to the bucket while 16,384 files wait for the checkpoint that they have set off, and if checkpoints fail until 8 million keys wait.

At 350,000 keys a second on twelve cores, in three alternate runs of `fa67e32f` and `34ecbdd1`, a read's median went from 519, 360 and 339 ms to 184, 168 and 162. What it fetched from the bucket fell to 1.2 MB, from between 12.8 and 19.9. The three parts were not timed apart.

**Test.** `a_report_of_any_length_comes_from_the_relay` and `many_keys_call_for_a_checkpoint_however_few_their_segments`.

**Cost.** Such a table is checkpointed up to several times a second. A relay keeps up to 256 MiB of sections for a minute, and a reader 32 MiB, or one longer report.
