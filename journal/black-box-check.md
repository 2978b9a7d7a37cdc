# Checking from outside, while the evidence expires

**The problem.** To check a read row by row, the checker must know which write sits at each version. Writers usually
know, but the cases that matter are those in which they do not: killed, frozen, or told "unknown". The table knows,
but cleanup must run with a retention of seconds, or no zombie would ever meet it. So the history is gone by the end.

**Options.** None was measured; they were weighed on paper.

| Option | Why not |
|---|---|
| Read the log objects from the bucket | It needs a second implementation of the format, and trusts the log that is on trial |
| Search for any order that explains the reads, as Porcupine does | Each unanswered write doubles the search, and a hot table has hundreds |
| An auditor that follows each table | After an outage it races the cleaners, and the faults under test would blind it |
| **A cleaner notes each version before it vacuums** | Chosen. Whatever stops the noting also stops the expiry |

What is noted only *places* a write, by the tag in its rows. The expected rows come from what the writer said it would
send, so a system that lied alike in `changes` and in `scan` would still be caught.

**Digests, not rows.** A run reads millions of rows. A read notes their count and the sum of their hashes, which the
model keeps up to date for each lane as it replays. The price is that a mismatch names the read and not the row. The
digest of each version's changes usually names the commit.

**Zombies freeze themselves.** A signal from outside lands between two given requests only by luck. A proxy inside the
zombie's process counts its requests and stops the process at the chosen one, so a grid can cover each step of each call.

**What went wrong.**

- One proxy process for all links ran out of its 20,000 descriptors in seconds, under about 75 lake handles. Now each
  link has a process.
- "Whatever stops the noting also stops the expiry" was not quite true. A cleaner frozen just after its notes thawed a
  minute later, and expired 42 versions that the other cleaners had not yet noted. The run was rightly left undecided.
  Now each busy table has an auditor as well.
- `time.sleep` fails with `EINVAL` under libfaketime 0.9.10, so clients sleep in `select`.
- `kill -9` on every node, eight times, did not expose a store built without its sync: the page cache outlives the
  process. Only a loss of power can.
- An old disk alone proves little, as the two good replicas cover for it. `old_disk_without_witness` first cuts off one
  replica, then rolls back the second and freezes the third. That broke 255 keys on the build that does not catch up.
