# The promises under faults

## The promises of 0.4.0

A model that wrote none of the code listed these afresh, from the brief, the README, `SECURITY.md`, and the manual's `guarantees`, `transactions`, `access`, `engines` and `leaving`.
A rule counts here only if its check records what clients send and get back under faults. Those are [the outside black-box check](../runs/checks.md#the-last-check-of-040), which is not in this repository, and [the project's own](../../testing/checks/README.md).
The column for the project's own was filled in from their code and documents, and not by running them.

**Of the 31 promises that are new since `e26faa0a`, 7 have a rule, 7 have one for a part, and 17 have none.** No such check has a user, a grant, a view, an export, an upgrade or a policy that denies anything. Nor has one Spark, Trino, Flink or ClickHouse. Most of those promises have ordinary tests, and the simulation has grants.

### The brief, and what stands since `e26faa0a`

| Promise | The outside check | The project's own |
|---|---|---|
| A commit with a version survives any crash, and a version holds one commit. It is applied at most once, and a refused one never (P1) | `saved`, `once` | `saved`, `once`, `truthful` |
| Version N has exactly the data through N, until it expires (P2) | `exact`, `kept` | `exact`, `kept` |
| Two commits that conflict never both succeed, and an outage only delays or refuses (P3) | `conflicts`, `serializable`, `recovers` | `conflicts`, `serializable`, `bank` |
| A transaction is in all of its tables or none, in every snapshot (P4) | `atomic` | `all_or_none`, `bank` |
| A read sees all that was acknowledged before it began, however listings lag (P5) | `fresh` | `fresh` |
| Cleanup takes no file of a live version or of a write within its grace, though a writer is paused for 60 s (P6) | `kept`, `sound` | `kept`, `unexpired`, `check-zombies` |
| A snapshot has no write without the earlier ones (P7) | `ordered` | `ordered` |
| A read by version, pin or time stays the same (P8) | `repeatable`, `names`, `times` | `repeatable`, `times` |
| With one wrong clock, nothing expires early and commits are dated to within 4 s | `times`, `kept` | `dated`, `unexpired` |
| A node with an old or an empty disk gives no wrong answer | `store` | `linearizable` |
| A lone statement has the result of running at its own version | `exact`, `redone` | `foreseen`, with `--redoers` |
| A subscription gives each commit once, whole and in order. A place is saved with its writes | `delivered`, `stages` | `foreseen`, with `--publishers` |
| The catalog may be killed at any time | `exact`, `once`, with PyIceberg | `exact`, `once` |
| An impostor or an eavesdropper commits nothing through a relay | None | `unrobbed` |
| Conflict checks and loads stay cheap however long the log | None: it is a matter of speed | None |
| Erasure within the stated time; servers' tokens, TLS and limits on requests; imports' reach | None | Only `foreseen`, for an erasure beside a compactor |

[The numbered list](../../testing/checks/PROMISES.md) has the smaller promises of earlier releases.

### New since `e26faa0a`

| | Promise | Made in | Rule |
|--:|---|---|---|
| 1 | A read-only reader with no relay can read a table in which a dead relay left a part open | guarantees, P5 | In part. The project's `foreseen` with `--overtakers` excuses no such refusal. The outside `fresh` and `atomic` judge the answers, and excuse `UnavailableError` |
| 2 | Lone writes go ahead of undecided transactions by default, and no answer changes | guarantees, P4 and P7 | Outside: `atomic`, `fresh`, `times`, `exact`, and a run with relays must meet an open part. Own: `check-openings` |
| 3 | Commits and reads that relays allow by voucher are as exact and fresh as the bucket's | SECURITY; guarantees, P1 and P5 | Outside: every rule, and a run with relays must meet vouchers and permits. Own: `check-vouchers`, and `check-passing` for reads that one relay passes on |
| 4 | A subscription stops at a drop and at a reused name, and nowhere else | guarantees | Outside: `stops`, `stages`. Own: `foreseen`, with `--veterans` |
| 5 | It also stops where a restore brings a column back, at a struct's fields, and by a list of columns | guarantees, by pipelines | **None** |
| 6 | A statement whose source changes keeps one snapshot, and comes first or is refused | transactions | In part. Own: `foreseen`, with `--redoers`, for one `UPDATE`. Its source never changes its answer, and any refusal is allowed |
| 7 | A statement whose sources have `VERSION AS OF` is always redone | transactions | **None** |
| 8 | A job that yields comes before every write since its snapshot, in every table that it writes | transactions | Outside: `yields`, `delivered`. A run must meet one such job |
| 9 | A job that opened its tables first is not refused for what it can stay ahead of | transactions | Outside: `conflicts`, in the table that it did not read. It failed once, on a bug that was then mended |
| 10 | The count of an `UPDATE`, `DELETE` or `MERGE` is a read, and is one snapshot with later reads | transactions | **None.** The outside `atomic` judges only rows that were fetched |
| 11 | A table's isolation counts as it was when it was read. Making it serializable refuses those that have read it | transactions | In part. Own: `foreseen`, with `--veterans`, for a transaction that writes that table too |
| 12 | `pin` takes a barrier where it can, and otherwise has every transaction whole. `barrier=True` is refused where it went by dates | guarantees | **None.** No check takes a barrier, or has 100 busy tables |
| 13 | A replica takes nothing from a backup, and a copier with another endpoint is not shut out for good | guarantees | In part. Outside: `backup`, with one copier that has its own endpoints. It has no replica |
| 14 | A partial upsert does not choose among the rows of a doubled key | guarantees, P2 and P3 | Own: `foreseen`, with `--veterans` |
| 15 | On a table with no key, an engine's append is refused if it missed another engine's, and no native append refuses it | engines | Outside: `conflicts`, with PyIceberg, and a run must meet such a refusal |
| 16 | A native update refuses it too, and nothing does with `ledgerline.blind-appends` | engines | **None** |
| 17 | Trino's and DuckDB's `UPDATE`, `DELETE` and `MERGE` land beside streams and compaction, and a refused one saves nothing | engines | In part. Own: `exact`, `once`, `bank`, `all_or_none`, in `check-rows`, for DuckDB alone |
| 18 | `CREATE OR REPLACE TABLE` is one commit, and loses no racing write | engines, by sql | In part. Own: `foreseen`, with `--replacers`, in Ledgerline's SQL and not through the catalog |
| 19 | Views, namespaces, dbt, ClickHouse, Polars' sink, snapshot properties as labels, and a backup's refusal of engines' own time travel | engines | **None** |
| 20 | Engines skip files by buckets and bounds, and miss no row | engines | In part. Outside: `exact`, for PyIceberg's filters on integers with no null |
| 21 | Nothing is allowed unless it is granted. A table that a user may not read does not exist, by any route, version or name | access; SECURITY | **None** |
| 22 | A grant or a revocation binds every request that begins after it returned, even at a catalog that was paused | access; SECURITY | **None.** The test `test_no_fault_lets_a_load_outlast_a_revocation_or_miss_a_grant` does record loads while catalogs and nodes are killed and frozen, for 15 s |
| 23 | A grant follows its table through a rename and a replace, and no undrop revives it. A backup or a repair suspends all | access; SECURITY | **None** |
| 24 | Lent keys reach one table's files, and end. No forged, expired or misdirected token gets in | access; SECURITY | **None** |
| 25 | No request goes unrecorded in the audit log, and history names each commit's user | access; SECURITY | **None** |
| 26 | A voucher lends no right: not the relay's, another tenant's, or one that was revoked a minute ago | SECURITY | **None.** The read-only key only reads in the checks, and no right is revoked |
| 27 | An export is one snapshot, is read with no server, and lasts as long as its pin | leaving | **None.** Both checks judge the pin that it rests on |
| 28 | `--pinned` finishes an export that was killed, and a vacuum deletes only those whose pins have ended | leaving | **None** |
| 29 | `erasure-age` bounds how long a file keeps a deleted value. The catalog's bundles are erased too | SECURITY | **None** |
| 30 | `upgrade` can be killed and run again. Older releases then refuse the lake, and harm nothing | README, by the changelog | **None.** `an_upgrade_can_be_killed_at_any_request` and `scripts/check-releases` are scripted |
| 31 | `check-bucket` deletes only under a fresh prefix of its own | README, by buckets | **None** |

## After the first fixes

Run by someone who wrote none of the fixes, on 32 cores with a load average of 130 to 280. Builds are optimised unless they are called debug.

## The additions to the black-box check

Each ran at a small size on `9bf93ca` and on `0ea63db`. Every run on `0ea63db` passed (seeds 481253, 902509 and 22215).

| Addition | Bug | On `9bf93ca` |
|---|---|---|
| `no_route` | D5 | 36 stale reads, 16 torn snapshots or transactions, and 391 errors of the wrong kind |
| `redirects` | D15 | 687 errors of the wrong kind, most of them `CorruptError` |
| `--changers` | D8 | 17 stale upserts were saved over appended keys |
| A stalled put | A6 | 5 of 6 past times changed |
| A write from two tables | D7 | 5 of 16 deleted a valid row |
| A failing script | A2 | 41 of 41 said that nothing was saved |
| An erasure beside a compactor | S4 | 6 of 6 left the value in a live file |
| `--careless`, with `lost_answers` and `kill_server` | D3 | Four tables could no longer be read |
| `corrupt_disk_and_kill_all` | H1 | No node served again. A first version of the fault damaged no file and passed; it now fails if it finds none |

On `1e4c003`, the commands of `check-edges` (seed 952986) and `check-gateway` (116767) passed. None of this is in the short runs.
Spark's overwrite (D1) [was added later](#the-checks-themselves). Not added: a reader by time that may not write.

## `check-meddling`

Seeds 898179 and 537310, [which had failed](../bugs/T3-auditor-fell-behind.md), passed on `0ea63db`.

## The short runs, with wrong clocks

On debug builds, with `CI` set, all of `testing/checks/tests` passed twice, and `lake` passed 12 times of 12. `meddling` failed 2 times of 24, both by the check's own fault:
[it ended too soon](../bugs/short-run-ended-before-its-keeper.md), and [it misread an error](../bugs/check-took-a-lapsed-pin-for-a-bad-request.md). With both mended it passed 10 of 10.

## An outside check

Another check of [the same promises](../../testing/checks/PROMISES.md), which is not in this repository, runs five store nodes and 16 clients through five kinds of fault at once.
Its judge is older than D8 and A9. So each record was also judged by a copy that demands those fixes' refusals, and allows an engine's append to be refused only if a write that it may have missed brought one of its keys.

| Build | Seed | Relays | Seconds | Faults | Commits | Its own judge | The amended one |
|---|--:|--:|--:|--:|--:|---|---|
| `0ea63db` | 100474 | 2 | 220 | 74 | 3,015 | Passed | Passed |
| `0ea63db` | 894950 | 0 | 220 | 72 | 2,878 | Failed: (a) twice | Undecided: (c) once |
| `0ea63db` | 665132 | 2 | 800 | 279 | 7,391 | Failed: (a), (b) | **Failed: (b).** Also (c) 21 times |
| `1e4c003` | 990398 | 2 | 220 | 79 | 3,341 | Failed: (a), (b) twice | **Failed: (b) twice.** Also (c) twice |
| `1e4c003` | 303069 | 0 | 220 | 77 | 3,167 | Failed: (a) twice | Undecided: (c) 14 times |
| `1e4c003` | 825607 | 2 | 220 | 81 | 7,097 | Failed: (a) twice | Passed |
| `1e4c003` | 731904 | 2 | 220 | 78 | 2,941 | Passed | Passed |
| `9bf93ca`, beside the last | 731904 | 2 | 220 | 79 | 3,577 | Not asked | Failed: A9 twice, and (d) |

The last three also timed each request to the catalog. No run of a fixed build showed a commit lost, doubled or torn, or a wrong read.

- **(a)** An engine's append was refused for a key that another write had brought. That is the fix of A9.
- **(b)** A PyIceberg append took over 150 s, which that check calls a hang. Each ended, and each was being retried: two made all five attempts, and the third was on a late one.
  PyIceberg sends a refused append four more times, in vain, and under these faults a commit takes about 9 s on either build, besides its loads and uploads.
  In the timed runs the longest request took 42 s, unless the engine itself was frozen. Before A9 an append was never refused, so this is a cost of that fix. [Retries now end after 20 s](../bugs/vain-retries-of-an-append.md); these runs are from before that.
- **(c)** Versions of one table expired before the check had noted them, while writes were in doubt, and the judge then cannot decide. `9bf93ca` lost five versions in the same way.
  Of the 38 comparisons, 28 differ by what some of those writes would have changed, though a bare count proves little. For the other ten a search of up to six rows found nothing, or was not possible. The later copies of the whole table agreed, but for the keys in doubt.
- **(d)** Stale and torn reads that were the judge's mistake. It swapped two deletes of one key that it knew only by their effect, as the commits' ids show.

## The outside check, on the last builds

Run by a second person who wrote none of the code, with fresh seeds and a load average of 20 to 120. These are all the runs.

| Build | Seed | Relays | Seconds | Faults | Commits | Its own judge | The amended one |
|---|--:|--:|--:|--:|--:|---|---|
| `6f27532` | 901474 | 2 | 800 | 311 | 29,178 | Failed: (a) twice | Passed |
| `6f27532` | 793456 | 0 | 220 | 75 | 6,643 | Failed: (a) | Passed |
| `6f27532` | 775880 | 2 | 220 | 80 | 13,000 | Failed: (a). Also (e) | Undecided: (e) |
| `12cbf01` | 109671 | 0 | 220 | 82 | 8,500 | Failed: (a) 3 times | Passed |
| `12cbf01` | 900409 | 2 | 220 | 81 | 9,559 | Undecided: (f) | Undecided: (f) |
| `12cbf01` | 814999 | 2 | 220 | 79 | 19,204 | Failed: (a) 6 times | Passed |

No run showed a commit lost, doubled or torn, a wrong read or a hang, and every version was seen. The long run trimmed the lake log.
The longest append by PyIceberg took 95 s on `6f27532`, and 64 s on `12cbf01`, which ends its retries sooner.

- **(e)** The check falsifies its record to test its judge. One lie broke six more rules, but not the one that was expected, as the write that it hit had no receipt. That says nothing of Ledgerline.
- **(f)** A drop was in doubt, and faults kept `resolve` from an answer until 42 s after it. The table keeps 40 s, so the answer was that it is too late to tell, as documented. Names were then not judged.
  A later drop of the same table succeeded, so the first was not saved. Told so, the judge finds all 673 lookups right. The last run was added because of this one.

### The comparisons that had stayed unexplained

Of (c) above, the records of seeds 665132 and 990398 were kept. In each, writes in doubt were tried in the unseen versions, and the table was replayed with no excuses.
With nine such writes in the first and three in the second, **every read, change and whole copy agrees**, and no acknowledged write is left out.
So none of their 23 comparisons is a wrong read or a lost commit. One of those writes changed a range of 361 keys, which a search of six rows could not find.
The records of seeds 894950 and 303069 were not kept, so their 15 comparisons stay undecided.

### Changes to the project's own checks

Each was compared with `9bf93ca`. The Rust was read, and not run.

| Change | As strict? |
|---|---|
| `saved` and `all_or_none` say undecided | Yes. They excuse a write only for an unnoted version, and any such version keeps the run from passing. Of 823 doctored records with one version struck out, none passed |
| The rig freezes maintainers while its notes lag | Its verdicts are. But nothing records the freezes or demands that a maintainer worked, so a starved run may pass with little of them. In one small run of `meddling` they were never frozen |
| The load waits for its notes | Yes. The faults are the same, and a missing note still leaves the run undecided |
| A lapsed pin is judged by `kept` | Yes. The engine's read names its pin, so one in force still fails |
| The honest record's loser has read | Yes, and more: a lone upsert that loses now fails |
| The model's `keys.rs` | Yes, and more. A missed append may survive a restore, and a new demand refuses any other missed write that adds a file |
| The simulation's `order.rs` | Yes, for every fault that `9bf93ca` dealt. The allowance is only for the new ones, a store that is 20 or 600 s behind, where it covers the whole run and hides [B11](../bugs/B11-order-between-processes.md) |
| The benchmark's audit of plans | **No.** Counts are still exact, but a plan now says itself where its unresolved changes begin, and nothing checks its keys. Only the scanner's digests, every 15 s, would show a wrong one. The new doctored case has no superseded row. `read.*` also times less work on such tables |
| `shows_queues` | Yes. The test is new, and skips only where the kernel hides what the client needs. It was true 200 times of 200 |
| `refusals.slt` | **No.** Its query is now refused before DataFusion panics, which is right, but no other test expects the error of a caught panic (`unwound`). 39,000 odd calls of functions found no query to take its place |

Since then `a_panic_in_a_query_is_an_error` tests the guard against panics again. The benchmark's audit of plans was mended in `4e2c5e6`, and is [as strict as it was](upserts-again.md).

## The model and the simulation

At `6f27532` the whole model passed, with every removal. Of 10,000 fresh seeds of the simulation, 2,500 of each kind, one failed: 1099520000749, which has passed since [a part of B11](../bugs/B11-order-between-processes.md) was fixed.

## Every check, at `d57103c`

Run by a third person who wrote none of the code, on the optimised build, with a load average of 100 to 300. These are all the runs.

| The outside check: seed | Relays | Seconds | Faults | Commits | Its own judge | The amended one |
|--:|--:|--:|--:|--:|---|---|
| 406977 | 2 | 220 | 81 | 4,839 | Passed | Passed |
| 272490 | 0 | 220 | 82 | 5,108 | Failed: (a) twice | Passed |
| 983345 | 2 | 800 | 281 | 10,192 | Failed: (a), (g) | **Failed: (g)** |

| Our own | Seed | Faults | Versions | |
|---|--:|--:|--:|---|
| `check-edges` | 417392 | 18 | 9,525 | Passed |
| `check-trim` | 441916 | 45 | 19,079 | Passed |
| `check-zombies` | 118144 | 384 | 36,692 | Passed |
| `check-meddling` | 898179 | 203 | 17,354 | **Failed: (h)** |
| `check-meddling` | 537310 | 212 | 17,484 | **Failed: (h)** |
| `check-gateway` | 965416 | 11 | 4,644 | Passed |
| `check-store` | 765018 | 19 | | Passed, with 29,192 puts and 152,120 gets |

No run was undecided, and none showed a commit lost, doubled or torn, or a wrong row. The outside check falsifies each record in 27 ways: its judge caught all that the records gave occasion for, 24 to 26.

- **(g)** A transaction was frozen for 60 s, past its grace, and cleanup took its upload. It then read its own write, and was told that the table was corrupt.
  The look at the fence that would have made this `ExpiredError` must have timed out: a staged timeout there gives the same error, on `9bf93ca` too.
- **(h)** A reader whose clock was ten minutes fast was told that a pin had lapsed. A store node's clock had been ahead and set right half a minute or more before, but [its replies were still dated ahead](../bugs/store-date-stayed-ahead.md).

Both seeds of `check-meddling` were then run side by side with the mended store, as a debug build, and the same clients and servers. Neither had a violation, and **both are undecided**:
504 and 92 versions of the hottest table expired unnoted. The notes were late, so the maintainers were frozen for 113 and 121 s, and the rig lets them go when the faults end, however late the notes still are. That [was mended later](#the-rig-and-two-mutants).

### The mutants

Of 83, 82 were caught as the checks stood. 73 failed one of the first 240 seeds, and the rarest needed about 2,700. A seed counted only if it passes without the mutant.
To save 80 builds, the patches were put into one behind a switch, and for the rarest only seeds whose plans could meet them were tried. `wide-checkpoint-lacks-namespaces` had a build of its own, at a later commit.

- **`erase-misdated-set-stays` was not caught,** by about 900 seeds, nor by the 200 likeliest of the first 19,000. `erased` knew only lists of keys, and only in the lasting tables.
  It now demands that every set that no commit names is gone from every table, and seed 55 catches the mutant. Without a mutant about 1,800 seeds pass, 20 of them only when run again alone, as they had passed the limit on real time while starved.
- **The script took any failing seed for a catch.** Twice here the first to fail had only passed the limit on real time. It now passes over those, and over seeds that fail anyway, and applies patches with no fuzz.

### The checks themselves

| Changed since `9bf93ca` | As strict? |
|---|---|
| `doubters.py` | Yes, and more. Against a real store an import was excused 3 times of 3 with a lagging listing, and 0 of 3 without. A test now has falsified listings |
| `PROMISES.md` | Yes. Its 106 entries are the saved list's, word for word. The old rows are all in `COVERAGE.md`, where the only one that says less is an engine's append (A9) |
| The refreshed mutants | **Two were not.** `r12-bounds-claim-nothing` and `write-set-ignores-appends` each removed two rules. Narrowed to one they are still caught, and so is the new `r12-write-set-ignores-since`. Every patch fits in one place only |
| `kept.rs` | Yes. Retention starts no earlier than it did, and the slack in `dates` is nil for every fault that `9bf93ca` dealt. All the mutants that it caught then are caught now |
| `erased.rs` | Yes, but too weak for its new mutant: see above |
| `plan.rs` | Every old fault is still dealt, but a machine or a process's replies are hours off half as often. The mutants of R8 are all caught |
| `world/store.rs` | Yes. The other nodes' error is nil in every old fault |
| The rig's freezing of maintainers | Now it is. Freezes are recorded, and a run with them frozen for over half the time is undecided. In the seven runs of the table above they were never frozen |

**Spark's overwrite (D1)** is now a scene of `--directors`, with catalogs that are killed. On `9bf93ca` it erased an append 16 times of 16, and in `check-edges` above 0 of 39.
That run of `9bf93ca` also showed the other four scenes failing again: 29 scripts of 29, 8 writes from two tables of 19, 4 erasures of 4, and 3 stalled puts of 4.

## After the second fixes

Run by a fourth person who wrote none of the code, on optimised builds, with a load average of 30 to 330. These are all the runs.
The amended judge had been lost, and was written again. It demands the refusals of D8 and A9, and three more falsified records test it. The old judge misses the two that concern those refusals.

| The outside check: build | Seed | Relays | Seconds | Faults | Commits | Its own judge | The amended one |
|---|--:|--:|--:|--:|--:|---|---|
| `3a1086d` | 873993 | 2 | 220 | 81 | 10,229 | Failed: (a) twice. Also (i) | Undecided: (i). Its first draft failed: (j) |
| `3a1086d` | 108438 | 0 | 220 | 78 | 12,574 | Failed: (a) twice | Passed |
| `3a1086d` | 639807 | 2 | 800 | 299 | 33,107 | Failed: (a) 3 times | Passed |
| `380b129` | 769909 | 2 | 220 | 76 | 4,626 | Failed: (a) | Passed |
| `380b129` | 989044 | 0 | 220 | 76 | 3,987 | Failed: (a) | Passed |
| `0a9af3a` | 43283 | 2 | 220 | 86 | 14,461 | Failed: (a) twice | Passed |

| Our own, on `3a1086d` unless it says | Seed | Faults | Versions | |
|---|--:|--:|--:|---|
| `check-meddling` | 898179 | 210 | 22,828 | Passed |
| `check-meddling` | 537310 | 115 | 13,498 | Passed |
| `check-zombies` | 969415 | 382 | 29,872 | Passed |
| `check-faces` | 415185 | 30 | 17,267 | Passed |
| `check-trim` | 148893 | 43 | 18,782 | Passed |
| `check-meddling`, on `380b129` | 898179 | 203 | 17,827 | Passed |
| `check-meddling`, on `380b129` | 537310 | 220 | 18,623 | Passed |

No run showed a commit lost, doubled or torn, a wrong read or a hang. The outside check saw every version, and its long run trimmed the lake log. In our own, maintainers were never held.

- **(i)** The judge missed one of the lies that test it. The lie turns the last get of the record's first 70 s into a 404. That key's only put had no answer and no other get had seen it, so a 404 was right. Told of the whole record, the lie is caught.
- **(j)** An engine's append was saved over a native append of one of its keys. An append conflicts with nothing (promise 33), so the draft asked too much. It had followed a sentence of `docs/engines.md`, which was wrong and is mended.

The 249 outside cases of the known bugs all pass on `3a1086d`, Spark's and the large upsert included. Two failed at first because their child process could not import `boto3`, and passed once it could.
On `380b129`, 247 passed, the large upsert was left out, and a sort that spills failed as the machine's disk was full for a moment. Those two then passed on `0a9af3a`.

### The rig and two mutants

| Change | As strict? |
|---|---|
| Maintainers are held for late notes until the load ends (`f7bd6d8`) | Yes. The faults and the checkers are the same. The last calm counts only time in which they run, and a run without all of it is undecided. Its test fails with each of three rules taken out. No run above had late notes, so a small one had its auditors frozen for 30 s as the faults ended: the old rig was undecided six times over, and the new one held its maintainer for 37 s and passed |
| Two mutants of `resolve` (`4fc6e72`) | Yes. Each replaces the one error that it replaced before. Seed 0 catches both, and passes without them |
| Holds are recorded, and the script of mutants counts only true catches (`aad282a`) | Yes, and more. Tried with three pairs of builds, it counts a true catch, and neither a sound build nor a seed that fails anyway |
| The scene of an engine's overwrite (`aad282a`) | It only adds a demand. It was read, and not run. It would also pass if every such overwrite were refused |
| `r13-pause-counts` (`a291b7b`) | **It is coarser:** it now removes two rules, so no mutant shows that a segment's `stored` date is needed by itself. Read, and not run |

## With witnesses, at `c511f11`

Run by a fifth person who wrote none of the code, on the optimised build, with a load average of 90 to 270. These are all the runs.
In place of an amended judge, a script looked up each failure in the record. It calls one (a) only if a write that the engine had missed brought one of its keys. It also demands the refusals of D8 and A9.

| The outside check: seed | Relays | Seconds | Faults | Commits | Its own judge | In the record |
|--:|--:|--:|--:|--:|---|---|
| 576802 | 2 | 220 | 82 | 5,849 | Failed 4 times | (a) 3 times, and **(k)** |
| 508583 | 0 | 220 | 79 | 5,726 | Failed 3 times | All (a) |
| 92833 | 2 | 800 | 285 | 13,912 | Failed 5 times | All (a) |

| Our own | Seed | Faults | Versions | |
|---|--:|--:|--:|---|
| `check-meddling` | 898179 | 228 | 19,093 | Passed |
| `check-meddling` | 537310 | 212 | 20,006 | Passed |
| `check-zombies` | 49114 | 425 | 37,453 | Passed |
| `check-trim` | 972876 | 46 | 15,984 | Passed |
| `check-edges` | 208623 | 15 | 8,149 | Passed |
| `check-gateway` | 572457 | 10 | 4,280 | Passed |

No run was undecided, or showed a commit lost, doubled or torn, a wrong read or a hang. The outside check saw every version, and its long run trimmed the lake log. Its judge caught every lie that it was told, 25 to 27.
Only 12 appends by an engine to a table with a key were saved in all, so these runs say little of A9. The 249 outside cases of the known bugs all pass, with none skipped.

- **(k)** An engine's append was refused though none of its keys had come meanwhile, which breaks promise 79 beyond what A9 needs. One of its keys was in the table before its load, and a racing delete named the other, which had no row.
  `Insert::later_basis` asks whether the table has any of the keys, and not whether one came after the load. A racing restore does the same. Both show with no faults, and nothing is lost.

**The change to `test_ctrl_c_in_a_write_gives_the_id_to_resolve`** (`14b1577`) is as strict. Only its setup changed, and its six cases, demands and limits are the same. It passed 60 times of 60 under load, and all six cases fail if the gateway saves the opposite of what they expect.
`close` waits at most 3 s for the creator's note, so the race is left on a machine that stalls for longer. It would then fail the test, and never pass it.

## After the last fixes, at `a8c2f0b`

Run by a sixth person who wrote none of the code, on the optimised build, with a load average of 210 to 410. These are all the runs.
The script of the last section looked up each failure. It excuses only (a), and shows all else. It cannot tell which version an engine loaded, and partly trusts the refusal's own words for that.

| The outside check: seed | Relays | Seconds | Faults | Commits | Its own judge | In the record |
|--:|--:|--:|--:|--:|---|---|
| 103569, starved | 2 | 220 | 71 | 673 | Failed 5 times | (a) once, (l) 4 times |
| 645166, starved | 0 | 220 | 66 | 937 | Failed 4 times, then crashed while it tested itself | All (l) |
| 451168, starved | 2 | 800 | 276 | 2,519 | Failed once | (l) |
| 103569 | 2 | 220 | 83 | 12,309 | Failed 4 times | (a) 3 times, and (m) |
| 645166 | 0 | 220 | 74 | 11,087 | Failed once | (a) |

| Our own | Seed | Faults | Versions | |
|---|--:|--:|--:|---|
| `check-meddling` | 898179 | 155 | 13,933 | Passed |
| `check-meddling` | 537310 | 161 | 16,111 | Passed |
| `check-zombies` | 589501 | 433 | 41,639 | Passed |
| `check-trim` | 891220 | 46 | 23,413 | Passed |
| `check-edges` | 793266 | 17 | 6,903 | Passed |

No run showed a commit lost, doubled or torn, or a wrong read, and the outside check saw every version. (k) did not come again, and its small case is now saved.
In the last two outside runs the judge caught all 27 lies. In the starved ones it missed three and left many untried, so they prove little. The only long run was starved.

- **(l)** Six calls took over 150 s, two clients could not write one table in three tries after the faults, and a catalog did not answer `/health` within a second for two minutes.
  The three runs shared one scheduling group of the kernel, and the long one, when measured, got 1.3 cores. Two seeds were run again with a group for each process, as our own checks have, and nothing else changed. They got 5 and 7 cores, and none of it came again. The slow calls were not traced.
- **(m)** Two reads of the changes of one restore differed by two rows, which one gave as updated and the other left out. The restore brought back a dropped column in which they had values. One range ended while the table had that column, and the other after it was dropped again.
  Changes come in the columns of their last version, as `Changes` says, so both are right. The judge compares only three fixed columns. It shows with no faults, and on `c511f11` too.

**Of the 249 outside cases of the known bugs, 245 passed and four failed,** with none skipped. All four ran out of time. They were not run again, but their work was measured apart.

| Cases | Failure | Measured apart |
|---|---|---|
| A sort of many partitions, and a merge that spills | Not ended after 80 s | They ended in 24 and 22 s, and held 1,054 and 852 MB |
| A snapshot of 202 tables beside a writer, twice | `UnavailableError`. The kernel logged that the test's proxy had its queue of connections full | Through such a proxy one snapshot took 29 s and 17,000 requests, and 32 s and as many on `c511f11`. Without it, 20 took at most 3.9 s each. None was torn |

### The same build, on a quieter machine

Run by a seventh person who wrote none of the code. Each run was made once, with its seed, limits and workload unchanged. These are all the runs, and those above stand.

| The outside check: seed | Relays | Seconds | Faults | Commits | Its own judge | In the record |
|--:|--:|--:|--:|--:|---|---|
| 451168 | 2 | 800 | 299 | 45,804 | Failed 5 times | (a) once, (m) 4 times |

It had a scheduling group for each process, and the load average was 37 to 113. (l) did not come again, and no commit was lost, doubled or torn. It saw all 55,732 versions and trimmed the lake log, and the judge caught all 27 lies.

**The four cases passed,** one after another, with a load average of 70 to 100. The sort took 24 s, the merge 17 s, and the two snapshot cases 32 and 37 s, each with its setup.

**(m) breaks no promise.** Promise 56 says that `changes` gives the rows that each version added and removed. `Changes` said "in the columns of the last of them" when that list was made, though only in Rust's documentation.
In the record of seed 103569, version 356 restored a column in which both rows had values. One range ended at 358, the column was dropped at 359, and the other range ended at 368.
In the long run it came at a restore three times, and at a drop once. The rows that differed were updates of rows with a value in the column, and just those reads gave them whose range ended with that column.
That a drop then gives updates is newer than the list: `Changes` has said so since [the fix of doubled rows](../bugs/changes-doubled-restored-rows.md). The outside judge still fails on (m).
Apart from the runs, 40 random histories of writes, drops and restores were read over all their 4,326 ranges. In the range's columns, a copy that went by whole rows matched a scan after each of 23,745 steps.
Reads of one version differed 1,567 times in which rows they gave, and never between ranges that ended with the same columns.

### The simulation and the mutants

Fresh seeds, in equal parts of each kind unless it says. The 100,000 that were wanted of the last build were not reached.

| Build | Seeds | Failed |
|---|--:|---|
| `0a9af3a` | 56,000 | None |
| `88f71a5` | 20,000 | None |
| `a8c2f0b`: ordinary, wide, and with changes by key | 12,000 | 4344967345 passed the limit on real time while it was starved. Alone it passes in 7 s |

At `c8f4a44` the simulation caught 92 of the 93 mutants. **`r12-resolve-refuses-others` was not caught in its 20,000 seeds.** At `c511f11` it had taken 5,365, and any change to the order of requests deals other histories.
Two mutants of R13 took about 9,000 and 15,000 seeds, so the simulation met those cases seldom too. [Seeds now aim at all three](../simulation.md#aimed-seeds). The whole model last ran at `a291b7b`, and passed.

## Again at `a8c2f0b`, with fresh seeds

Run by an eighth person who wrote none of the code, on the optimised build, with a scheduling group for each process and a load average of 30 to 180. These are all the runs.

| The outside check: seed | Relays | Seconds | Faults | Commits | Its own judge | In the record |
|--:|--:|--:|--:|--:|---|---|
| 667023 | 2 | 220 | 80 | 12,856 | Failed twice, and missed a lie | (a) twice, and (e) |
| 394838 | 0 | 220 | 80 | 10,465 | Passed | |
| 564170 | 2 | 800 | 311 | 31,643 | Failed 4 times | All (a) |

No run showed a commit lost, doubled or torn, a wrong read or a hang. Every version was seen, and the long run trimmed the lake log. The missed lie hit a write with no receipt, and broke six rules other than the expected one.

- **(a) does break promise 79 as it is written.** Each of the six appends had missed a write of one of its keys. Nothing in the request tells it from an upsert, so 79 and 5 cannot both be kept, and 5 ranks higher. It is [the cost of A9](../bugs/A9-two-upserts-of-a-new-key.md), and 79 must not be counted as held.
- **(m) breaks none.** It did not come in these runs. In the record of seed 451168, the reads differ by exactly the rows with a value in the column that came or went.
  In 60 new histories of writes, drops and restores, a copy that followed `through` matched a scan after each of 526 calls, and 1,485 ranges gave the same rows when they were read again at the end.

**The change to the overloaded store's test** (`97eed38`) is as strict, and more. Its seed, limits, times and writers are the same, and the new loop is `Process::append` written out. The count is taken before the tables are read.
In all four tests that share those writers, the commits that are watched have the same times and waits before and after the change, and that test saves 535. One receipt with a wrong version fails it.
It does not compare the unacknowledged commits with what was sent, nor ask that those be whole across tables.

### Promises that the outside check leaves out

Each was tried once as a client would, on the same build. None broke, but for the note on `verify`. Two of these cases failed at first by their own mistakes: one expected the wrong kind of error, and one did not follow a rename.

| Promises | What was tried |
|---|---|
| 13, 28 | At 200, 2,000 and 12,000 commits, a cold snapshot took 26, 22 and 13 requests and an update 153 to 158. None listed |
| 32, 49, 51, 53, 55 | 150 histories with random nested types and their extreme values, against a model. 19 values that do not fit were refused |
| 54, 59, 77 | 1,500 random conditions by `where=`, `count`, SQL, DuckDB and Polars, against those libraries on plain rows, after later deletes and a compaction |
| 41, 43, 74 to 76 | 72 racing pairs on different rows, 16 failing or unsupported scripts, and 400 racing merges |
| 30, 60, 87 | Four writers of transactions and two maintainers in a folder, killed 60 times, and again with clocks up to 4,000 s off either way. Forks and pickles. In a trace, each file and its folder were synced before the answer |
| 61, 62, 85 | A silent bucket, the exit codes, and six kinds of write by three ways to a bucket that ignores its condition |
| 65, 67, 68 | A vacuum held before each of its writes while retention was raised. A dry run against the real one. A dropped table |
| 69, 70 | Each of about 270 objects flipped, cut, emptied and removed in turn. Seven kinds of read gave the right rows or `CorruptError` |
| 71, 72 | Maintainers beside two damaged tables. Ten racing imports under five spellings, of which one was saved |
| 81, 82, 84 | 80 incremental reads across compactions and killed catalogs. A Spark stream whose commits were doubled or lost their answers, with six restarts. Eleven refused requests |
| 90, 98 to 105 | For each server: health, SIGTERM, tokens, TLS, 600 MB requests and secrets in its log. A copy beside the original's relay, read-only keys, imports and a symbolic link |
| 91 | 25 random lakes that `9bf93ca` wrote: every version and pin, before and after a restore, a compaction and a vacuum |
| 92, 93, 95, 97 | With the syncs of two nodes of three slowed by 0.4 s, no put took less. Gets, ranges and heads with a disk damaged in 1,470 places, and with two nodes of five killed 75 s apart |

`verify` named the object whenever a read failed. But it passes a damaged witness, bookmark, hint, label or probe, as those count as absent, though `spec/cleanup.md` says that it checks every frame's checksum. No read changed.
Not tried: loss of power, a full disk (97), versions a month old (14), `resolve` after days (25), the days that erasure may take (106), an eavesdropper (100), and the console in a browser (103).

## The last fixes, at `f7ddd16`

By a ninth person who wrote none of the code.

**The undo (`f7ddd16`) is complete.** Nothing of the exemption is left, and the rule for an append is again what it was before `ba88e38`. The case `beside a commit` is no longer expected to fail, and passes.

**Its change to `check_sink` is fair, though the test asks less.** It had demanded the exemption, which saved wrong values. Now a `MERGE` that only inserts may be refused once after each move, for that reason alone, and must then pass.
The other `MERGE` must still pass at once, and the values are now checked as well as the keys. It does not demand the refusal: `beside a commit` does. In one run with Spark, only the second of the three was refused.

**A derived table with the alias of a named subquery (`203757d`).** Its tests only gain cases. Of 640 generated queries whose counts of draws are known, a debug build answered 464, all rightly.
It refused 48 for a clash of names or a second draw, 64 for a `WITH` within one of the same name, and 64 that it could not parse.
But by hand, [two named subqueries of one name are taken for each other](../bugs/two-named-subqueries-of-one-name.md). That is a wrong answer. A build from before these fixes to subqueries is wrong there too, and `9043439` refused it.

### Its runs

On the optimised build, with a load average of 55 to 110. These are all the runs. **All 249 outside cases of the known bugs passed.**

| The outside check: seed | Relays | Seconds | Faults | Commits | Its own judge | In the record |
|--:|--:|--:|--:|--:|---|---|
| 215240 | 2 | 220 | 86 | 9,785 | Failed 4 times | All (a) |
| 129331 | 0 | 220 | 78 | 11,365 | Failed once | (a) |
| 644701 | 2 | 800 | 306 | 33,838 | Failed 5 times | (a) 3 times, (m) once, and its echo |

Every version was seen, the long run trimmed the lake log, and each judge caught all 27 lies.

**The long run's two other failures break no promise.** Version 1392 added a column, 1394 alone put values in it, in two rows, and 1395 dropped it. Its changes gave just those two rows as updated, which is (m).
After a version that it does not expect, the judge follows only the rows, so its model kept the column. It then failed a read of 1396, which rightly lacked it.

Only [one refusal in SQL](../bugs/two-named-subqueries-of-one-name.md) came after that build.

### Its seeds, mutants and model

Fresh seeds, in about equal parts of all six kinds. The 100,000 that were wanted of one build were again not reached.

| Build | Seeds | Failed |
|---|--:|---|
| `30008de` | 12,000 | None |
| `9043439` | 25,200 | None |
| `f7ddd16` | 17,000 | 4398108511444 passed the limit of 30 s of real time, with a load average of about 100. Alone the same history passes in 4 s |

The simulation caught all 98 mutants: 97 at `9043439`, and the one that came later at `2b42a40`. None took 5,000 seeds. The whole model passed at `f7ddd16`.

## At `04af678`

Run by a tenth person who wrote none of the code, on the optimised build, with fresh seeds but for the two of `check-meddling`, and a load average of 80 to 240. These are all the runs. They say nothing of later fixes.

| The outside check: seed | Relays | Seconds | Faults | Commits | Its own judge | In the record |
|--:|--:|--:|--:|--:|---|---|
| 285689 | 2 | 220 | 78 | 14,747 | Failed 5 times | All (a) |
| 508241 | 0 | 220 | 85 | 13,560 | Passed | |
| 471321 | 2 | 800 | 312 | 30,882 | Failed 7 times | (a) 5 times, (m) twice |

No run showed a commit lost, doubled or torn, a wrong read or a hang. Every version was seen, the long run trimmed the lake log, and each judge caught all 27 lies. Each failure was also traced in the raw record.

- **(a) still breaks promise 79 as it is written.** In the two runs that failed, 16 appends were refused, six of them so late that the judge excused them. For each, a write that was sent after the load and acknowledged before the refusal had brought one of its keys. None of their rows is in any version.
- **(m) breaks none.** Versions 616 and 915 each dropped a column that a restore then brought back. Just the ranges that ended with that column gave updates, of exactly the 20 and 22 rows with a value in it.

| Our own | Seed | Faults | Versions | |
|---|--:|--:|--:|---|
| `check-zombies`, on `f7ddd16`, which lacks one refusal in SQL | 544676 | 450 | 33,722 | Passed |
| `check-meddling` | 898179 | 115 | 12,419 | Passed |
| `check-meddling` | 537310 | 124 | 15,001 | Passed |
| `check-trim` | 454040 | 44 | 26,875 | Passed |
| `check-edges` | 274661 | 18 | 9,123 | Passed |
| `check-gateway` | 531202 | 9 | 4,380 | Passed |

There was no time for `check-meddling` with a fresh seed.

## At `c6092fc`

Run by an eleventh person who wrote none of the code, on the optimised build, with fresh seeds and a load average of about 40 to 90. These are all the runs.

| The outside check: seed | Relays | Seconds | Faults | Commits | Its own judge | In the record |
|--:|--:|--:|--:|--:|---|---|
| 126253 | 2 | 220 | 87 | 16,008 | Failed 37 times | (a) 4 times, and a port in use 33 times |
| 634263 | 0 | 220 | 85 | 11,339 | Failed twice | (a) once, (m) once |
| 494891 | 2 | 800 | 305 | 32,524 | Failed 6 times | (a) 3 times, (m) twice, and its echo |

No run showed a commit lost, doubled or torn, a wrong read or a hang. Every version was seen, the long run trimmed the lake log, and each judge caught all 27 lies.
The new checks of verdicts and pins refused nothing: no client got `CorruptError`, and no read of a pin or restore from one got `ExpiredError`. 626 reads were by pin.

- **(a) breaks promise 79**, and is [a known issue](../bugs/append-refused-for-a-new-key.md). Eleven appends were refused for a key that came meanwhile, three of them so late that the judge excused them.
- **(m) breaks none.** Three versions each dropped a column that a restore brought back. Each was in one read of changes, whose range ended with that column. It gave updates of exactly the 16, 24 and 15 rows with a value there.
  The judge then kept the dropped column in its model, and so failed a read of version 1260, which rightly lacked it.
- **The port breaks none.** For 53 s the spare maintainer's port was taken, and each start exited with "Address already in use". Whatever held it answered `/health`, so the judge took the maintainer to have been healthy.
  The holder was not identified. No server of these runs had that port, and it is one at which our own checks begin to look for theirs.

## At `4714f3e`

Run by a twelfth person who wrote none of the code, on the optimised build, with fresh seeds and a load average of about 20 to 65. These are all the runs.

| The outside check: seed | Relays | Seconds | Faults | Commits | Its own judge | In the record |
|--:|--:|--:|--:|--:|---|---|
| 156649 | 2 | 220 | 86 | 15,012 | Failed 3 times | (a) once, (m) once, and its echo |
| 661469 | 0 | 220 | 78 | 13,718 | Failed 3 times | (a) once, (m) once, and its echo |
| 138729 | 2 | 800 | 303 | 37,772 | Failed 6 times | All (a) |

No run showed a commit lost, doubled or torn, a wrong read or a hang. Every version was seen, the long run trimmed the lake log, and each judge caught all 27 lies.

- **(a) breaks promise 79**, and is [a known issue](../bugs/append-refused-for-a-new-key.md). Fifteen appends were refused, seven of them so late that the judge excused them. One of the keys of each had been written meanwhile, and none is in any version.
  In one, the version that the refusal named had deleted the key, which other writes brought before and after it.
- **(m) breaks none.** Versions 626 and 505 each dropped a column that a restore brought back within the range that was read. They gave updates of exactly the 10 and 21 rows with a value there.
  The judge then kept the column in its model, and failed one read in each run that rightly lacked it.

**A maintainer that logs a missing part of the key index breaks none.** The run at `c6092fc` logged that twice. Its logs are gone, and these runs did not log it, so the cause of those two is inferred.
A builder deletes a run 20 s after it leaves the root, so a process that was paused or cut off may still ask for it. A lookup then takes nothing from that run, reads the root again, and scans the files that no run answered for. A merge publishes no new run.

| Four trials in a folder, with upserts to 200,000 keys | Times logged |
|---|--:|
| Two maintainers, frozen in turn for 35 s | 0 |
| Nine, of which eight were frozen for 40 s at random moments | 0 |
| Eleven, of which ten were frozen for 50 s or more, if possible while they had a part open | 3, just after the thaw |
| Two, while 59 parts were deleted by hand | 16 |

All 4,563 reads by key and the last scan of each trial matched a plain model, and `verify` passed. It counted one lost run in the last trial.

### Seeds and earlier findings

`b7e390a` passed 25,000 fresh seeds. `c9956d1` ran 7,000 with a load average of up to 300, and 11 passed the limit of 30 s of real time. Each of those passes alone, in 14 s or less.
The 100,000 that were wanted were not reached. The model and the mutants were not run again, but for `r7-cut-ignores-lake`, which was caught.

Of the 249 tests of the first reviews, `4714f3e` passed 248. One timed out: [a snapshot of many quiet tables](../bugs/many-quiet-tables-swamp-a-gateway.md). Its fix in part came after all these runs.
