# What the model found

**Problem.** The starting design was checked by random runs of a core without batches, refusals, pins, checkpoints, times, names
or a trimmed lake log. The code then departed from it in several ways, each argued for and none checked.
[internals/model.md](../internals/model.md) describes the result. This is how it got there.

## Model the rules, or run them?

| Option | For | Against |
|---|---|---|
| Restate everything in a small language | Tiny states, and any rule is easy to switch off | It checks what I believe the code does |
| Run the shipped code, I/O and all | No gap | Timers and futures cannot be hashed, so no exhaustive search |
| **Run the shipped `admit` and `State`; restate only the I/O** | Finds bugs in the real rules, and follows them as they change | A state is heavy, and has no switches |

Only the third was built. A state is identified by a hash of its encoding, and each step of a log is computed once and then looked up,
since many worlds share a log. That gives about 135,000 states a second on four threads in the large transaction searches, against 320,000 for the wholly
abstract `log` model. Where the log *is* the whole world, as in `requests/large`, it gives 3,200. Rules are switched off by
blindfolding: `admit` gets a state with no fence, or a proposal with nothing ahead of it.

The choice paid at once: the first two bugs below were in the shipped `State` and `Catalog`.

Traces came later, and got a fifth model, `merges`. It runs the shipped `Stretch` and `conflict::check`, and numbers its checkpoints from 63,
so that three of them cross the end of a stretch. It found nothing wrong, and each of its five rules proved needed.

## Rules that were wrong

Only the second came as a surprise. I suspected the others while working out what to model, and the search confirmed them.

1. **"Forgotten means it can no longer be saved."** Not for a request that is queued behind a part while its client sends a later
   one. Its sender would search history, find nothing, report it as not saved, and then it would commit. All three
   `requests` searches hit it. Clients do not in fact move on after an unknown outcome, but the log no
   longer relies on that (aaea0f7).
2. **"A verdict comes later than its part's `since`."** Not when a second driver picks `since` after an abort. Once that abort is
   forgotten, the part goes from decided back to undecided, and a commit acknowledged behind it disappears from reads.
   I had read this code closely and judged it safe; the first run found it.
   My first fix, for the driver to look for a verdict before choosing, was not enough: the next run showed a reader with an old lake state
   applying the forgotten abort to a new part. It takes both `State::since_for` and `Verdict::decides`.
3. **"Anyone may abort a transaction."** Only with the `since` of a saved part. With a fresh one, a driver can write an abort
   after a forgotten commit, and a table that has not noted the commit takes the abort. The code never did this. Now it is a rule.
4. **"A pin of a retained version is safe."** Its version is, but not the checkpoint whose pieces it shares. On a quiet table a cleaner
   can write a newer checkpoint of the same version and retire that one while the pin is on its way. A fence now names the oldest
   live checkpoint, and a pin names its base.
5. **"Delete by the state at the fence or later."** A later state may have an unpin, or a higher fence, with a restore still
   queued ahead of it. The first cleanup model (951c85c) worked out all that is live, and needed two extra rules for this.
   The real cleaner spares whatever is queued, which covers both, so I rewrote the model to follow it.

## Rules that were needless

- **R2: a cleaner waits for every part ahead of its fence.** Needless once it spares what is queued. It stays because it is
  free: every record's answer waits in the same way.
- **R4: the next attempt needs the last one's abort.** Needless for safety, as each table admits one attempt at a time and never an
  earlier one after a later. Nothing broke without it in three searches, the largest of 1,362,265 states. It stays because
  attempts that overtake each other would mostly be aborted.
- **R1: a floor never passes an undecided part.** Dropped before the model, as a checkpoint holds the queue. No search has this
  rule, but none truly tests it either, since `log` knows no parts. The test that a stored state replays like the whole log does.
- **R2: retiring a checkpoint is a record of its own.** The fence does it.

## Found by reading, not by the search

Restating the I/O meant reading it line by line, which found as much as the search did. The first three are fixed in aaea0f7, each
with a test that failed before.

- A tail could drop version 0 and still claim to reach the start, so a table's first versions read as "did not exist".
- The search for a forgotten verdict could return an earlier abort of the same attempt, which decides nothing.
- On a quiet lake, the segment that would have moved the horizon had no record and was never written. A dead part then blocked
  its table until something else wrote to the lake.
- A pin released during a round of cleanup lost its snapshot, which every later round needed. It became the rule `KeepUnsweptSnapshots`.

## My own mistakes

- A log's hash left out what its commits changed, so two different overwrites were one state and the search reported a false loss.
- I expected a checkpoint of an unconfirmed tip to be fatal, and its removal broke nothing. A false tip is always under the floor,
  so it can never become a higher floor. I took the rule out of the model; the code keeps to it.
- Removing `YieldWhenOutrun` or `HoldOnConfirmedTip` first broke nothing. Each needed one more commit, and the first also needed the
  model's cleaner to remember released pins as the real one does. A removal that breaks nothing says as much about the search as about the rule.
- Two holders with three requests each and two cleaners had not finished after five minutes, and I stopped it.

## A check that asked the accused

"No cycle is left unbroken" was checked by asking the shipped `due` whether anything was due, just after the committer had done all that `due` said. With cycle detection
removed from `due`, no promise broke: the search only complained that it had never seen a cycle broken. A `due` that missed some cycles would have passed.
The model now looks for proposals that wait only for each other, and shows that removal in seven steps. The counts of states are the same.
