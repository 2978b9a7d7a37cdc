# Runs of the checks

## The last check of 0.4.0

**The check is incomplete, and parts of it failed.** No run lost or tore a commit, or gave a wrong answer.

- The outside black-box check has no long run that passed, and one of its four short runs was undecided.
- 6,300 seeds of the simulation ran on the last rules, where 100,000 were wanted. One mutant of 191 lives.
- Ten of the project's 23 black-box checks ran in full.
- Five outside cases fail: two of a far client's speed, two of `resolve`, and one that failed before and is out of date.
- The installed package has outgrown its limit of 200 MB.
- Most runs had the release candidate, which lacks four later fixes: `391f5d23`, `1e013bbb`, `c54dcd98` and `749f73b0`.
- The goal of 10,000 commits a second is missed. `storm` and `corvid` miss their limits narrowly in some runs, and `tenfold-lake` by five to ten times. [Performance](../../docs/performance.md) has each limit that is missed.

### The outside black-box check

**What is open.** Of the five runs on the release candidate, three passed, one failed and one was undecided. None was run again.

- **The run of 800 s failed:** a vacuum took longer than the 150 s that the check allows a call. So this release has no long run that passed.
- **The first load with no relay was undecided,** by a fault of the part that falsifies the record.
- [17 of the 31 new promises](../reviews/promises.md#the-promises-of-040) have no rule in any such check, and 7 have one only for a part.
- No `INSERT` survived an overwrite, and no copier was refused as a guest, so those two rules rest on their lies. Short retention was not run, nor streams for 800 s.

**No run on an honest bucket lost, doubled or tore a commit, and no read was wrong or stale.** A model that wrote none of the code ran them, each on a fresh seed. Other work kept the load between 60 and 370 on 32 cores, so they saved few commits.
The candidate is `ff261e03` with the source of `6feca3d9`. Faults lasted 220 s unless the table says otherwise.

| Build | Load | Relays | Seed | Commits | Faults | Result |
|---|---|--:|--:|--:|--:|---|
| The candidate | Streams | 2 | 124857 | 7,484 | 109 | Passed |
| The candidate | Writes and reads, for 800 s | 2 | 187580 | 16,986 | 312 | **Failed** once, on the slow vacuum. The lake log was trimmed |
| The candidate | Streams | 0 | 671903 | 3,835 | 115 | Passed |
| The candidate | Writes and reads | 2 | 254358 | 10,923 | 89 | Passed |
| The candidate | Writes and reads | 0 | 960534 | 9,948 | 80 | **Undecided:** no promise was broken, but 13 of its 57 lies were missed |
| `b587111c`, with assertions | Streams, for 120 s | 2 | 717895 | 3,184 | 61 | **Undecided:** a new lie crashed the judge, and then three were missed by a mistake in the new rule for yields. With both mended, the same record passes |
| `b587111c`, with assertions | Writes and reads, for 120 s | 2 | 25856 | 1,214 | 38 | Passed. One lie found no place |
| `b587111c` | Streams | 2 | 590499 | 1,751 | 113 | **Undecided:** no promise was broken, but no job that yielded was saved. The load was about 230 |
| `b587111c` | Streams | 2 | 35728 | 4,807 | 113 | **Failed** once, on a needless refusal, which `6feca3d9` mends |
| `b587111c` | Streams | 0 | 36089 | 4,033 | 109 | Passed |
| `b587111c` | Writes and reads | 2 | 939218 | 5,415 | 82 | Passed. One lie found no place |
| `b587111c` | Writes and reads | 0 | 864050 | 2,861 | 74 | Passed. Four lies found no place |
| `b587111c` | Writes and reads for 30 s, on a bucket whose put-if-absent lies | 0 | 857461 | 2,211 | 9 | Failed, as it must: two writes got one version 17 times |

| Seed | Whose | What happened |
|--:|---|---|
| 187580 | The product's slowness | The vacuum succeeded after 233 s, of which its process was frozen for 60, and its thread rested for up to 16. For three of those minutes faults came back to back, the store left 7 to 18% of probes unanswered, appends took a median of 1.5 to 11 s, and only two vacuums ended in the whole lake. That a vacuum which makes progress has no deadline is a known issue. Its steps were not timed |
| 35728 | The product's | A job that yielded, and had opened both its tables first, was refused for a whole upsert in the one that it had not read. Its first read took 3.3 s, while the store answered 403. A look at a table's head that failed or took 2 s was given up, so [the table counted as opened late](../reads-in-turn.md). That cause was read from the code, since the record shows no look. It may also explain the untraced refusal of seed 323417 below |
| 960534 | The check's | Lies go into a copy of the record's first 70 s. That copy had the date of one table's last version, and not its changes. The 13 lies come after that version, where the judge only doubts. Put into the whole record, all 13 are caught. The check is not mended |

**Its rules were carried over once more,** [much as before](#how-its-rules-were-carried-over), since the last copy was lost too. A second model read the judges' changes against the specification, and no judge changed afterwards. The first load has 57 lies. Streams have 107, and eight true stories that must be allowed.

- **Yields.** Jobs on two added tables meet few statements, so more of them are saved. The candidate's two runs saved 15 that did not come last in an unread table, and refused 22 there. The commit that such a refusal names must excuse it. A saved job's reads must be one snapshot.
- **Stops.** Those two runs had 706, each at a drop or a reused name. A place may pass one only by `done`.
- **Engines' appends to a table with no key** now race in pairs, and each run of the first load must meet a refusal.
- **Vouchers and open parts.** All but four clients spell the store as the relays do, and a preloaded `connect` sends each through its own proxies. A run with relays must meet vouchers and permits, and one of streams an open part.
  In samples of sockets, a reader that spelt it alike had up to 100 kB from relays, and one that did not had none. Nothing counts reads through relays.

### The model, the simulation and the mutants

**What is open.**

- **100,000 seeds were wanted on the final code, and 6,300 ran.** A seed took 0.6 s of one core on average, where the manual said 0.135, and other work kept the load between 60 and 370. The model and the mutants went first.
- **One mutant of 191 was not caught,** `relayed-lakes-end-is-shared-late`.
- **The model's full case of brief open parts still does not finish.**
- One seed failed on a mistake of the judge. Its mend came after these runs, and only that seed was replayed with it: it has the same refusal, and passes.

A model that wrote none of the product ran these, and made the one fix. The candidate is `ff261e03` with the source of `6feca3d9`, which changes only a call that the simulation does not make.

| Run | Code | Result |
|---|---|---|
| 540 fresh seeds of each kind, stopped after 21 of the 28 kinds | `b587111c`; from the seventh kind on, with granters | **3 of 11,340 failed** |
| 2,250 fresh seeds of all 28 kinds | `ff261e03`, with granters | None failed |
| 6,300 fresh seeds of all 28 kinds | `54469a1f`, less `6feca3d9` | **One failed** |
| The simulation's short form, and the suite of cleanup | The same | Passed |
| All 58 searches of the model, in four processes | The rules of `b587111c`, and for the last six searches those of `54469a1f`. They differ in the class of one error of adoption | 171,160,867 states, and no promise broken |
| Its 113 removals | `54469a1f`, less `6feca3d9` | All as expected: 111 break a promise |
| 172 mutants that seeds must catch, for up to 600 seeds or so | `b587111c`, with granters | 164 caught |
| The same again, with a cap of 1,500 to 6,000 seeds | `54469a1f`, less `6feca3d9` | 171 caught, the slowest by its 2,879th seed. The last was stopped after 3,040 |
| The two mutants of what a checkpoint of the lake log holds | `b587111c`, with granters | Caught |
| The 17 mutants that name a test | `ff261e03` | Each test fails with its mutant, and passes without |

Batches of seeds that were under way when a run was stopped are not counted.

| Seed | Whose | What happened |
|--:|---|---|
| 72059794371183764 | The product's | [A trim passed for a lost segment](../bugs/a-trim-passed-for-a-lost-segment.md). The candidate has this bug, and `c54dcd98` mends it |
| 72057599642895493 and 72057599642895647 | The judge's | An undrop refused a replace that had missed it, as the specification says. The judge allowed that only to an alter, since no seed had had both. A second reader checked the mend, with which both seeds have the same refusal and pass. The hunt for one mutant met the same complaint at seed 4294967407 |
| 72057601472895403 | The judge's | An append was refused after a replace, and was told of the newest definition, which an undrop had brought. The judge looks only at the commit that is named |

**Two checks were blind,** and their mutants outlived 600 seeds. With the mends they fall to the fifth seed and the first. A second reader checked both.

- `erase-summary-stays`: the check of erasure read roots and summaries only in the first version of their frames, and passed over what it could not decode. So it saw neither in the second format. It now fails on such a frame. The 6,300 seeds found nothing that it had hidden, but the earlier two runs say nothing of this.
- `relayed-verdicts-are-kept`: that rule matters to a view's own history, which no actor listed. The crowds now do.

**The mutant that lives** has a reader share a question to the lake log's relay that was sent before it came. The rule is in use, and the patch removes it. A whole transaction must be saved while that one answer is on its way, and the simulated network holds no reply back, so the check is probably blind. It needs a scripted test, or slow replies.
`r2-restore-passes-fence` outlived 1,440 plain seeds, and fell to the 219th aimed one. `mutants/run` still gives it plain seeds.

**The mutants were not built one by one.** On that machine the script's first build took about 25 minutes, and each mutant 15 more, so it ran only the two that change an attribute. For the rest, a scratch copy had every patched block beside its original, behind a switch, and was built once.
With no switch on, six seeds gave the same counts as the plain build. As in the script, a seed counted only if it passed with no mutant, and not for the limit on real time. The script's new lines for the four mutants of openings have not been run.

**Grants** have two rules that no other record has, so the wide seeds now have granters, four checkers and five mutants. The last run made about 1,700 grants and 770 revocations. It refused about 240 for a revocation that they had missed, and 54 for a dropped table. None returned, or opened another table of the same name.

**Three brief open parts with an append.** The parts are alike, so "Try the model's three brief open parts with an append, in one order of ids" lets them reach their table in only one of their six orders. It was stopped after 26 processor minutes and 1.8 GB, with no broken promise and no end. The next commit takes it out, and the two smaller cases stay.
A faster allocator and digest, and one more remembered step, took `open-brief-passing` from 12.3 s of processor time to 7.5, in one run each. So the subject "Halve the time" of that commit says too much.

### The outside cases, the project's own checks and older releases

These ran once each, beside the runs above. The model that ran them wrote three of the late fixes, and none of the rest.

| Outside cases of bugs | `b587111c`, unchanged | The candidate, carried over |
|---|---|---|
| Those found at `e26faa0a` | 59 of 64 | 62 of 64 |
| Those found at `7a2b1bb6` | 275 of 286 | 282 of 286 |
| Older ones, less eight that skip | 318 of 321 | 320 of 321 |

| Cases that failed | Why | Since |
|---|---|---|
| Two of a client 250 ms away, on both builds | An `INSERT` took up to 6.4 s, where 5 are allowed, and up to 5.5 with no stream | **Open** |
| Two of `resolve`, on both | Known bugs | **Open** |
| One of a lost floor, on both | It copies a floor that `repair` now writes | As at `e26faa0a` |
| Three of dynamic overwrites | A fix had changed the class of their refusal | Mended in `ec533257` |
| One of PyIceberg's older snapshots, on both | A version that only another engine had loaded [was missing](../cheap-loads.md) | Mended in `391f5d23`, on which it passes |
| One of 160 first commits, on the candidate | [A new slowdown](../relay-rights.md#a-voucher-that-was-sent-in-vain) | Mended in `749f73b0`, on which it passed six times of six |
| Five of imports, one of a yield and two of a key's two rows | They go by promises that have changed | Carried over, and [read by another](../reviews/loosened-tests.md#a-second-reading-before-040) |
| Two of a vacuum by 0.1.0 | That build was not yet there | They pass |

| The project's own check, in full | Build | Seed | Result |
|---|---|--:|---|
| `shards` | `b587111c` | 991545 | Passed |
| `subscribers` | `b587111c` | 820463 | Passed |
| `vouchers` | `b587111c` | 200352 | Passed |
| `lake` | The candidate | 756317 | Passed |
| `faces` | The candidate | 577109 | Passed |
| `sequences` | The candidate | 935887 | Passed |
| `losses` | The candidate | 831228 | Passed |
| `openings` | The candidate | 49794 | Passed |
| `rows` | The candidate | 827190 | Passed |
| `backups` | The candidate | 191010 | Passed |

The others ran only in the short forms that `make test` has, if they have one.

On `391f5d23`, unoptimised builds of the three older releases passed all 18 cases of `scripts/check-releases`. The examples in the documents of `e26faa0a`, and its `pipeline.py`, ran with no change.

**`make check-wheel` failed on size.** In a fresh clone of `63dcee3e`, the wheel had 82 MB, and ran the README's example, the demo and 2,000 commits by 50 writers outside the checkout. But it installs as 219 MB, where the check allows 200. The check stops there, so the git URL was not tried.
`make demo` passed in a fresh clone of `749f73b0`: all 9,041 commits were found, and all 314 reads were right.

`make test` in a fresh clone of `391f5d23` **failed two tests,** at a load of 120 to 370. Azurite reset a connection. It closes an idle one after 5 s, which is the likely cause, and it now keeps them for two minutes.
And a DuckDB transaction in a test was refused as over four seconds old, which is a known limit. With less beside it, `make test` then passed in a fresh clone of `749f73b0`, in 25 minutes.

## The outside check, after vouchers and closings by message

A model that wrote none of this code carried the outside black-box check over again, as [described below](#how-its-rules-were-carried-over), since the first copy was lost. Every run had a fresh seed. Other work kept the load between 70 and 270 on 32 cores, so the runs saved few commits.
**No run lost, doubled or tore a commit, and no read was wrong or stale.** No second reader has seen the judge's new rules.

| Build | Load | Seed | Commits | Faults | Result |
|---|---|--:|--:|--:|---|
| `28616e77` | Streams | 382262 | 5,299 | 119 | **Failed** 72 times, on [two mistakes of the judge](#what-the-new-judge-got-wrong). With those mended, the same record breaks no rule |
| `28616e77` | Writes and reads | 408364 | 7,298 | 83 | Passed |
| `28616e77` | Streams, with no relay | 314596 | 6,262 | 135 | **Undecided:** no promise was broken, but no job was saved after yielding with a write to an unread table, which the check now demands |
| `cdc2a825` | Streams, with vouchers | 733397 | 4,716 | 109 | Passed, with 137 open parts in its sample |
| `cdc2a825` | Writes and reads, with vouchers and 300,000 rows | 778534 | 2,760 | 88 | Passed. Six of its 57 lies found no place in the record |
| `cdc2a825` | Streams, with vouchers, and yielding jobs in place of statements | 432831 | 3,572 | 110 | **Undecided:** no promise was broken, but four lies need a statement. It met no more yields than the others, so that variant was dropped |
| `a04269e6`, not optimised | Streams, with vouchers and large parts, at half the rate for 160 s | 861251 | 2,736 | 76 | Passed, with 74 open parts in its sample |
| `80096fed` | Streams, with vouchers and large parts | 208567 | 6,471 | 113 | Passed, with 256 open parts in its sample |
| `80096fed` | Writes and reads, with vouchers and 300,000 rows | 161256 | 8,565 | 81 | Passed |

Only `a04269e6` and `80096fed` had staged rows and dated resolves, and only `80096fed` the rule for overload. Two starts ended at once, on a syntax error in the check.
These were not run: the first load with no relay, streams with no relay after `28616e77`, short retention, and the run of 800 s. No fault was aimed at the moment between a promise and its segment, or between staging and its part, and nothing was repaired.

**The unchanged check cannot test vouchers, nor any read through a relay.** Each of its processes names the store by its own proxies, and a voucher serves only where the caller spells the endpoint as the relay does.
In the runs with vouchers, all but the copiers and two clients name the store alike, and a preloaded `connect` sends each through its own proxies. A reader's sockets then showed most of its bytes coming from a relay.
Two more options reach what the usual loads are too small for: parts of 101 rows, which should be [staged](../staged-rows.md), and a table whose readers [take ids from resolves](../ids-in-hindsight.md). Nothing counted how often either happened.

The streams' judge now has 104 lies, and nine true stories that it must allow. A job's refusal in an unread table must be excused by the very commit that its error names. A copier may be refused as a guest only until that backup has had a round since its first such refusal.
**Three rules are seldom met, and rest on the lies.** A run saved at most two jobs that had yielded and wrote to an unread table. No `INSERT` survived an overwrite, and no copier was refused as a guest.

### What the new judge got wrong

- It let no merge refuse a job in an unread table. But a merge from a frame logs that it may have searched for any row, since bounds cannot judge its `ON`. So it refuses every job that would stay ahead of it with a row in that table, whatever their keys. That is safe, and the specification allows it, but it is needless where the merge claims all its keys.
  The untraced refusal of seed 323417 had the same reason, `read_changed`, and may have been this. Its record is gone. The specification allows it after a merge or a condition in `kv`, or for anything that this late table got before its first use, provided that the job had lost a key.
- It wanted an accepted stop to be the only version in its batch. A resolve or a rename just before it may come too, since neither has rows.

### Attacks beside those runs

| On | How | Result |
|---|---|---|
| [A backup's guests](../what-a-backup-knows.md#a-replica-or-a-proxy) | 11 more changes in a real replica, and races of its copier with the original's | **One race left a table corrupt in the backup for good,** which "Have guests stage under keys of their own" mends. A replica's added or widened columns, claims of writers and renames of tables reach the backup. None loses a value, and the specification now says so |
| Named writers' repeats, at `28616e77` | 42 writes through Python, transactions, SQL and the command, each repeated on two handles after 17 kinds of change | None was applied twice, and 709 of 714 got their first commit. Four transactions got `NotFoundError` once one of their tables was dropped. The fifth had a write with no name that no longer fitted, as documented |
| `since`, `INSERT` and partial upserts | Seven runs of 20 to 50 s beside appends of up to 30,000 rows, with ten types of key, changes of columns, transactions, and killed relays or none. Six had committers that read keys. History was replayed on plain rows | Of about 5,200 calls, none was saved or refused wrongly |
| Ids from resolves, at `a04269e6` | Counts and sums of 300,000 rows beside changes by key, restores and compaction, while servers were killed and frozen, with a relay and without | All 1,630 were right |

The unit test that replaced the mutant `backup-cut-leaves-a-part-open` fails under that mutant. It covers only the search for a cut. It does not show that `copy_queue` refuses a cut which leaves a committed part open, and has no verdict that the lake log has forgotten.

## An outside black-box check, after the rules

A model that wrote none of the rules carried an outside black-box check over to them, and ran it on fresh seeds. Other work kept the load between 70 and 420 on 32 cores, so the runs saved fewer commits than usual.
**No run of the new builds lost, doubled or tore a commit, and no read was wrong or stale.** A second reader found the judge's new rules too loose in three places: conditions, overwrites beside an `INSERT`, and tables that were opened late. They were tightened before the last two runs below, with 13 more lies, and not read again.

| Build | Load | Seed | Commits | Faults | Result |
|---|---|--:|--:|--:|---|
| `e26faa0a` | Streams, for 100 s | 217730 | 8,893 | 50 | **Failed,** as the old release must: subscribers passed drops, and a job that had yielded came last in a table that it had not read. It also met the `INSERT` below |
| `2ba89e40` | Streams | 278103 | 7,585 | 110 | **Failed** once, on the first mistake below. With that mended, the same record passes |
| `2ba89e40` | Streams, with the check unchanged | 456761 | 6,249 | 106 | **Failed:** [see below](#what-the-unchanged-check-trips) |
| `2ba89e40` | Streams, with more jobs that yield | 106570 | 8,486 | 115 | **Failed** twice, on the second mistake below. With that mended, the same record passes |
| `ba1cefd0` | Writes and reads | 869226 | 6,045 | 80 | Passed. Three of its 57 lies found no place in the record |
| `ba1cefd0` | Streams, with no relay | 11997 | 6,269 | 129 | Passed |
| `ba1cefd0` | Writes and reads, with no relay | 376241 | 5,692 | 80 | **Undecided:** no promise was broken, but the judge missed an old lie, that a claim forgot a batch. It fell on a writer with no acknowledged batch, and so was no lie. Another found no place |
| `ba1cefd0` | Streams | 310299 | 14,830 | 115 | **Incomplete:** no promise was broken, but it was stopped before its lies were judged |
| `026756d1` | Streams | 323417 | 14,537 | 107 | **Failed** once, on a refusal: a yielding job got `ConflictError` for a partial upsert in a table that it had neither read nor opened first, and the tightened judge saw no write that excuses it. Nothing of it was saved. Whether the judge or the product is wrong has not been traced |

These were not run: open parts, short retention, the run of 800 s, and the first load on `026756d1`.

### How its rules were carried over

After each run the check falsifies its record in many ways, and the judge must catch each lie. The first load's 54 lies became 57, and the 74 of streams became 104.

- **[Statements](../one-snapshot.md).** Nothing changed, since its statements read only frames. One new lie has such a statement stay ahead of an upsert. It has none whose source changes.
- **[Yielding](../one-place.md).** A job that missed a whole upsert or a delete of one of its keys has yielded. In a table that it did not read, one version must then explain its rows and `keys_dropped`, with the later writes replayed after it. That version must be one snapshot with its reads.
  It may not stay ahead of an update of its keys, a condition that takes in its new row, or a partial upsert of a row that it deletes. It may be refused in that table only if it had lost a key, and such a write came. A job that did not yield is judged as before.
  Half of these jobs now open their tables first, since only those are promised so few refusals.
- **[Stops](../stopping-at-columns.md).** Subscribers accept each stop. They must stop once before each drop and each reused name, and nowhere else. That version must come alone, and name the right columns.
- **Engines' appends to a table with no key** must be refused if they missed another engine's, and may be refused for nothing else. One old lie was just that refusal, so its rival is now a native append.

**Two of the rules are seldom met.** In three runs of the carried check on the new builds, only two jobs were saved after yielding with a write to an unread table, both among the added jobs. Statements refused most of the others. No engine's append to a table with no key met a rival, so only the lies tested that rule.

### What was wrong with the judge

- The new rule allowed a refusal in an unread table only after a write to which the job could yield. But if a partial upsert has taken its key in a table that it read, it is refused anyway, and the error may name either table.
- The new rule let no condition refuse a job that had only appended to the unread table. The specification does.
- The old judge had an overwrite take away the row of a racing `INSERT`. That row survives, as an append's does, and did at `e26faa0a`. The specification now says so. The judge allows it only if the `INSERT` was not acknowledged before the overwrite began, and the overwrite does not bring its key.

### What the unchanged check trips

| Complaint | Times | Why |
|---|--:|---|
| A call got an unexpected error | 227 | All are `ColumnsChangedError`, each at a drop or a reused name |
| A backup cannot be used as a lake | 3 | The same error, from a named subscriber in the backup. So it never finished taking one over |
| A partial upsert was refused in a table that its transaction had not read | 3 | Each job had lost a key, and could not stay ahead there. The new rule allows all three |
| A call never ended | 1 | **No promise changed here.** A round of a backup took 164 s, where the check allows 150, and then succeeded. Its requests were held for 50 s, the store met faults throughout, and the load was about 170. Slow rounds are a known issue, and this one was not traced further |

### What it found

Working out which places the judge should allow showed that **a yield ignored the tables that its job had only read.** A job saw a write in such a table, and then gave up its key to an earlier write of the same process. The check's jobs write every table that they read, so no run could meet this.
Those tables had left the commit before its place was found. Their versions are now kept, and `test_it_follows_a_write_from_before_one_that_it_has_read` fails without that.
The documents said that a job comes before every write since its first read. That was never quite so, and they now say since the snapshot that it read.

## The latest checks

A model that wrote none of the fixes ran each of these once at `ea966c4c`, on fresh seeds. Only documents have changed since. **One was undecided, and three cases failed.**

| Check | Seed | Result |
|---|--:|---|
| An independent black-box check, for 800 s with relays | 154777 | Passed: 49,493 commits and 328 faults |
| The same with no relay, for its usual time | 150938 | Passed: 12,933 commits and 85 faults |
| Its load of streams, with no relay | 891490 | Passed: 12,675 commits and 160 faults |
| That load with relays and `open-parts=true` | 247830 | **Undecided:** 16,024 commits and 120 faults broke no promise, but the judge missed one of its own 61 lies, which fell on a batch with no rows |
| Independent cases of the bugs of `7a2b1bb6` | | 283 of 286 passed. Two are open bugs of `resolve`, and one copies a floor that `repair` now writes |
| Those of older bugs | | 321 passed, and 8 were skipped |
| The golden lakes, in Python | | Passed |
| The simulation, all 28 kinds | | None of 17,275 seeds failed |
| The mutant `backup-cut-passes-the-lake` | | Caught by its new test |

The model, the other mutants, the project's own black-box checks in full and the examples of `7a2b1bb6` were not run again. Their last runs are below.

These workloads ran in turn on a quiet machine, with `--duration 20`. `changes` had `--set changes.rows=1000000 --set changes.rest_s=10`, and the others `--set history.commits=50000`. Everything was saved, and nothing refused.

| | p99 at `7a2b1bb6`, ms | At `ea966c4c` | $ a million at `7a2b1bb6` | At `ea966c4c` |
|---|---|---|---|---|
| `storm` | 183, 154, 158 | 354, 348, 370 | 3.62, 3.68, 3.68 | 4.38, 4.46, 4.30 |
| `corvid` | 195, 183, 188 | 420, 430, 414 | 11.52, 11.37, 11.53 | 16.00, 16.02, 15.79 |
| `tenfold` | 292, 546, 219 | 562, 493, 439 | 2.05, 2.04, 2.06 | 2.74, 2.72, 2.71 |
| `changes` | 155, 152, 152 | 325, 322, 321 | 3.63, 3.64, 3.63 | 4.40, 4.39, 4.33 |

`make test` failed twice under load before that commit. Both times Connect's `TaskTest` [ran away](../bugs/a-tests-rival-ran-away.md), and once a new function was missing from the stub's `__all__`.

## The checks of `66cd2095` and `7eefd631`

**They did not all pass.** A model that wrote none of the fixes ran them at `66cd2095`, and a part of them again at `7eefd631`. Other work kept the load between 70 and 440 on 32 cores.

| Check | At `66cd2095` | At `7eefd631` |
|---|---|---|
| An independent black-box check, with relays | Passed (seed 853100) | Passed (286684) |
| The same with no relay | Passed (873394) | **Failed** (757203): a read never ended, and processes ended by themselves 115 times, a maintainer among them. The cause is not known. The disk was nearly full |
| The same for 800 s | **Failed** (792242) on [a forgotten snapshot](../bugs/a-late-put-hid-a-snapshot.md) | Not run |
| Its load of streams | **Failed** four times (525007, 679305, 74530, 996102) | **Failed** twice (842159, 243735) |
| The project's black-box checks | 20 of 21 passed. `faces` failed on a mistake of its judge, since mended | `faces`, `races`, `subscribers` and `backups` passed |
| Independent cases of the bugs of `7a2b1bb6` | 283 of 286 passed. Two are open bugs of `resolve`, and one copies a floor that `repair` now writes | The same |
| Those of older bugs | 321 passed | 307 passed. 14 **failed** as the disk filled: their stores answered 507, or did not start |
| The golden lakes, and the examples of `7a2b1bb6` | Passed. Trino's example did not run | Those in Python passed |
| The whole model | Passed: 47 searches and 97 removals | Not run |
| The simulation, every kind, with carried files and without | 3 of 100,100 seeds **failed** | None of 22,350 failed |
| The mutants | 174 of 176 ran, and two were **not caught** | Not run |

At first the load of streams met [a redone upsert](../bugs/a-redone-upsert-came-as-an-update.md), a backup that saved transactions which its original later refused, a round of 274 s, and three cases in which its judge seems wrong.
At `7eefd631` it failed on [the fix for reused names of columns](../bugs/subscriber-missed-a-replaced-column.md): it expects no updates there, and a named subscriber kept getting `ExpiredError`. Its failures to recover and to use a backup were not traced.
With relays it demands open parts, so three runs set `open-parts=true`.

Seed 72092780684360845 expired a version 2.08 s early. Seeds 81064795567012264 and 72057604902208099 left a file that no version has; the first led to [a fix](../bugs/full-sweep-missed-a-late-copy.md), and the second was not examined.
The mutant `receipt-waits-for-close` was stale, and its replacement is caught. `backup-cut-passes-the-lake` was not examined.

Under that load, `make test` failed twice. Four tests of the store and Connect's `TaskTest` timed out, and `test_no_write_is_saved_from_a_table_that_was_held_back` got another error than it expects.

These workloads ran in turn on a quiet machine, with `--duration 20 --set history.commits=50000`. Everything was saved. `changes` refuses that setting, and was not timed.

| | Appends' p99 at `7a2b1bb6`, ms | At `1d36710e` | $ a million at `7a2b1bb6` | At `1d36710e` |
|---|---|---|---|---|
| `storm` | 182, 162, 165 | 333, 379, 342 | 3.59, 3.62, 3.91 | 4.24, 4.26, 4.25 |
| `corvid` | 175, 210, 196 | 421, 428, 434 | 11.42, 11.21, 11.34 | 16.29, 16.03, 16.88 |
| `tenfold` | 260, 247, 249 | 481, 430, 413 | 2.06, 2.05, 2.08 | 2.71, 2.72, 2.72 |

### What the failures were

**Seed 757203** passed when it was run again at `7eefd631`, with 11,805 commits and 79 faults. The full disk had no part in its two complaints.

- All 115 exits were of one maintainer, which said "cannot listen on 127.0.0.1:27407: Address already in use". The check had killed it for 15 s, and starts it again on the same port. For two minutes something else held that port and answered `/health`. The check had killed and reaped its own maintainer, and other checks on that machine chose ports from the same range, so it was most likely one of their servers.
- The call that "never ended" was an `update`. It [gave up after 152 s](../bugs/a-statement-outlasted-its-timeout.md), where the check allows 150, and changed nothing.

**Seed 792242** met [a late put](../bugs/a-late-put-hid-a-snapshot.md), which is fixed in part.

**Simulation seed 72057604902208099** is [the late copy with a recent name](../bugs/full-sweep-missed-a-late-copy.md) again: a clock had stamped the name 15 minutes ahead. At `66cd2095` with only that fix, the replay is the same for 15,729 lines, then deletes the file, and passes.

**The load of streams** ran five more times at `7eefd631`: seeds 249892 and 528341 with relays, 180179 and 165809 without, and 817640 with no faults. The four with faults failed on reused names of columns. These are all the other complaints, of those runs and the earlier ones.

| Complaint | Whose | Evidence |
|---|---|---|
| Wrong rows after a transaction yielded (249892) | The product's, against the promise of `7a2b1bb6` | Two transactions each dropped a key in a table that they had not read, for a write that followed a rival through two or three others. With those two keys taken out of the record, the judge had no such complaint. That rule has been taken back |
| `resolve` could not answer (842159, 180179) | The product's, and open | Each was an undrop whose table was then purged. The first came after 6 s of the 8 that are promised. The second came after 13 s, where the judge wrongly allows 20 |
| A backup saved what its original later refused (996102) | The product's, and open | Both transactions were in doubt at its last round. It did not recur |
| A round of a backup took 274 s (996102) | Slowness of the product | It was a first copy of a lake with up to 50,000 versions. It met 23 faults, was frozen for 30 s, and ended. In other runs a late first copy took 60 to 110 s, and few rounds ended while faults lasted. Its steps were not timed |
| No recovery of `mortal` or `out1` (74530, 842159, 243735) | Starvation, and the load's fixed wait | The load waits 5 s for its last undrop. Each failed try came before that undrop was saved, which took 10 to 62 s from the drop. It did not recur at lower loads |
| A backup cannot be used (679305, 74530, 842159, 243735) | The judge's | It reads every pin that a backup lists. Each time, an `unpin` was under way or had raised "may be partly released" at the backup's cut. The name goes last, so that a second call can finish |
| A place did not hold back expiry (996102) | The judge's | The stage's own commit in doubt landed after it had subscribed again, and it was then frozen for 60 s. It went on from 138, where that work ended. The judge excuses only another process's commit |
| A backup has wrong rows once it is written to (817640) | The judge's | The backup gained the drop of a column that had waited behind an aborted part. The judge does not apply such a drop. With it applied, the digests agree |
| The lie `twins_both_saved` was missed (four runs) | The judge's | It falls on a stage's last batch. Three in ten have no rows, and the rules pass over those. They are picked since such a `done` now makes a version in the output. This alone leaves a run undecided |
| No backup was taken over, and no open part was met (842159) | The first follows from the pin above. The second was not traced | The load was about 340. Both later runs with relays and faults met open parts |

After the rules for reused names and for followers were taken back, one short run with no relay passed on a debug build (`bc5fb694`, seed 625573, `--pause 1 --seconds 120`): 4,424 commits, 82 faults, and all 61 lies caught.

## The checks of `ce99ea86`

Someone who wrote none of the code ran the black-box checks on an optimised build of `ce99ea86`. The model, the simulation and the mutants ran on builds with the same log and cleanup code.
**One change of tactics, [the coordinator's turns](../open-parts.md#a-coordinators-turns), was taken out afterwards.** Since then only `make test` and [the loss of a zone](../fleet.md#losing-a-zone) have run.

| Check | Seed | Result |
|---|--:|---|
| An independent black-box check, for 800 s with relays | 930720 | Passed: 23,092 commits and 308 faults, and the lake log was trimmed |
| The same with no relay, for its usual time | 35397 | Passed: 7,831 commits and 78 faults |
| Zombies | 639480 | Passed: 330 freezes |
| `check-openings` | 974666 | Passed: 6,179 open parts, with 618 overtakings |
| `check-backups` | 466308 | Passed: 9 killed backups and 54 undrops that raced cleanup |
| The store, with large objects | 720081 | Passed: 213,745 calls |
| 0.1.0's examples, with `LEDGERLINE_CREATE=1` | | All 27 passed |
| The whole model | | Passed: 47 searches, and every removal |
| The simulation | | **Only 4,600 of the 100,000 seeds ran,** of three kinds. None gave a wrong answer. 22 passed the limit on real time while starved of processors, and each passed when run again |
| The mutants | | **Only 131 of 177 had run.** Each was caught. One no longer compiled, nor did the suite for those with a `Test:` line, and both faults were mended |

On an earlier build, `check-openings` failed on seed 635615 with "lost a version that was read". The check fetched a history before its last scan, so a compaction could fall between the two.
Their order was swapped. [That cause was later reproduced](unexplained.md).

The 4,600 seeds were of three of the thirteen kinds, and neither those kinds nor the 46 mutants that did not run were recorded. Nor is it recorded that the mended mutants ran.
No full run of `races`, `subscribers`, `faces`, `trim` or `losses` is recorded for that build.

## After the fixes of the other broken promises

At `e9a885e5`, each workload ran once on a busy machine, and a new process found every acknowledged commit. No commit was refused.

| | Commits | p99 of an append in ms |
|---|--:|--:|
| `storm` | 18,076 | 296 |
| `corvid`, at $13.49 a million | 18,067 | 382 |
| `tenfold`, for 20 s | 59,840 | 1,284 |

At `cf0315db`, the short check of subscribers failed 2 of 33 runs under load, and once in CI. The two that were traced showed [a wrong result of a statement](../bugs/a-third-start-missed-rows.md).
After that fix, 44 short runs of all thirteen checks passed under load, four of them of subscribers, and later 20 more of that one.

## After the fixes of hangs and collapses

At `abfebcba`, `storm`, `corvid` and `tenfold` (20 s) each ran once on a busy machine, and saved everything. The ration of readers was taken back afterwards.

`corvid` then ran three times at that commit and at `7a2b1bb6` in turn, on a machine that ran nothing else. Every run saved everything. No change was timed by itself.

| | `7a2b1bb6` | `abfebcba` |
|---|--:|--:|
| Appends' median, ms | 61, 61, 62 | 71, 70, 70 |
| Their p99, ms | 165, 166, 167 | 377, 382, 377 |
| Dollars for a million commits | 9.66, 9.77, 9.61 | 13.61, 13.54, 13.51 |
| Requests for a read | 2.3 | 5.2 |

`tenfold-lake` ran once at each for 30 s, beside other work that differed between the two. Both saved everything, but appends' median was 10.3 s against 0.36 s, and the rate 1,582 against 2,711 a second.

### Why `tenfold-lake` falls behind

**Most of the added requests are proofs: permits, watchwords and echoes.** Each serves a fix, so none was removed, and the workload still comes close to a collapse.
Every run below is of `ledgerline-bench run tenfold-lake --duration 30 --allow-misses`, which offers about 90,000 commits and 30,000 reads.
The first two rows are from three alternate runs on a quiet machine. Everything was saved.

| Build | Appends' median, s | Commits a second |
|---|--:|--:|
| `7a2b1bb6` | 0.2 to 0.8 | About 2,900 |
| `28919ef1`, where thousands of reads were refused or unfinished | 3.3 to 5.8 | 1,765 to 2,319 |
| The same with open parts | 1.3 to 3.2 | 2,500 |

A build of `b324753e` was then given switches that turn fixes off, and ran 14 times on 32 virtual cores. It kept 22 to 29 of them busy, and their host had other work.
The last column sums the time that they waited for the host, setup and check included. **Runs of one build differ by more than most variants do,** so the waits rank the fixes only roughly.

| Turned off | Appends' median, s | Commits a second | Analysts' gets of segments | Wait for the host, s |
|---|--:|--:|--:|--:|
| Nothing, in four runs | 1.0; 7.1; 2.0; 25.2 | 2,939; 1,939; 2,583; 988 | 67,000; 217,000; 48,000; 120,000 | 20; 68; 175; 490 |
| Giving up on slow proofs | 2.7 | 2,206 | 299,000 | 21 |
| That, rechecks and early receipts | 3.2 | 1,998 | 535,000 | 5 |
| That, and the limit on hedging in congestion | 1.8 | 2,442 | 363,000 | 36, with the next |
| That, with open parts turned on | 3.4 | 2,213 | 173,000 | |
| That, watchwords and echoes | 1.0 | 2,623 | 2,000 | 10 |
| Permits, watchwords and echoes | 1.0 | 2,192 | 4,000 | 174, with the next |
| Those three, rechecks, early receipts and the limit on hedging, with open parts turned on | 0.18 | 2,832 | Under 1,000 | |

No answer was wrong. The run with the median of 25.2 s collapsed: 23,806 commits were unsaved at its end.

| Added by | Requests in a run, hedges included |
|---|---|
| Permits | 62,000 to 79,000 puts by writers, and 39,000 to 47,000 gets by relays. Puts for each commit rise from 0.5 or 0.7 to 1.2 or more |
| Watchwords | 52,000 to 56,000 gets by writers, and 52,000 to 65,000 by analysts. A call without one is refused and sent again, so relays mostly take over 200,000 calls to read, in place of 140,000 |
| Echoes | 23,000 to 64,000 gets by writers, and 59,000 to 93,000 by analysts |
| Rechecks | 18,000 to 26,000 gets |
| Early receipts | About 2,000 puts |

Most of this workload's 35,000 handles are new to the table that they ask about, so a proof is seldom used twice.
The load then feeds itself. A read that has no answer in 5 s goes to the bucket, where it costs far more. With watchwords and echoes a read took 10 to 30 requests, and without them 3 to 5, with ten failed reads at most.
The bounds on open logs, connections and unread answers were not timed, nor was the coordinator's new window.

**One remedy was tried, and not kept.** Those 5 s include the reader's own gets of its proofs, so the trial allowed 5 s for each reply instead.
It ran in turn with the first three runs above. Its medians were 1.7, 6.0 and 20.5 s, with waits for the host of 20, 224 and 226 s, and the last left 16,582 commits unsaved.
The first had hardly any failed reads, but in the others 12,000 or more single replies took 5 s. So no gain was shown.

[A second attempt](../bugs/new-handles-overload-relays.md) cut the proofs of a cold read by more than half, and the workload still fell behind.

## After the fixes of lost data

Each workload ran once at each commit, on 32 cores. Other work kept the machine busy, except during the second `storm`, so the waits say little. `tenfold` ran for 20 s.
In each run a new process found every acknowledged commit, and no commit was refused.

| Commit | `storm` | `corvid` | `tenfold` |
|---|---|---|---|
| `f177ab46`: commits; p99 of an append in ms | 18,018; 1,181 | 18,111; 366 | 60,040; 526 |
| `3fbfc54b`: the same | 18,107; 213 | 18,133; 387 | 59,978; 3,204 |

To price the fixes, `storm` ran alternately at two commits on a quiet machine with 32 cores. Every run saved everything. Which fix lengthens the slowest appends was not measured.

| Commit | p50 of an append in ms | p99 | Dollars for a million commits |
|---|---|---|---|
| `7a2b1bb6` | 52, 50, 51 | 152, 126, 142 | 3.10, 3.07, 3.09 |
| `fb49bd78` | 51, 50, 51 | 222, 212, 219 | 3.45, 3.51, 3.41 |

An independent black-box check, run by a model, passed with both of its loads at `da2ad2b2`, for 45 s each. A first run of one load failed because two frozen clients died of SIGHUP as the shell that had started them ended.
At `f177ab46` that load failed twice: on a known false error, and on what seems to be its judge's own fault with a renamed column in a backup.

At `da2ad2b2` three tests of Rust failed. `an_update_that_is_overtaken_takes_few_round_trips` took 2,223 ms against 2,100, and `a_store_with_too_little_room_slows_the_writers_and_does_not_stop_them` saved 394 commits on one seed against 400.
Both pass unchanged since committers look for fewer segments at once, but both are near their limits, and that change also moved their random draws. `rot_is_never_served_and_is_repaired` timed out at a load of 240, perhaps because the scrubber rests twenty times as long as it works.

## Older builds

[The guarantees](../../docs/guarantees.md) state today's promises, how they are checked, and what has not been shown.

**The model** searched 109,520,135 states in 28 searches at `f97fdff`, and none breaks a promise. Of 66 rules removed in turn it caught
64, and the other two proved needless for safety. **The simulation** ran 24,000 seeds and 2,100 wide ones at `f97fdff`, and 12 failed, for four causes.
At `5cd4a4c` the same seeds made over a million commits through 336,275 crashes and broke no promise, but one wide seed ran out of real time.
There it catches each of 68 removals. [Every run and cause is listed](#earlier-runs-of-the-simulation).

## The checks of `25b68db`

After the fixes for findings 16 and 17, and with changes by key, someone else again ran each of these once. **None failed.**

| Check | Size |
|---|---|
| Corvid's load on 11 machines for 245 s, with relays | 83,648 versions; 298.8 a second in calm |
| The same, with the bucket alone | 76,788 versions; 297.2 a second |
| The store's own record in those runs | 153,401 calls |
| `faces`, `newcomers` and `meddling`, on one machine | 43,108 versions |
| The simulation | 60,000 ordinary seeds, 64,000 with changes by key, and 9,300 wide |

The runs on 11 machines met lagging listings, partitions, freezes, a lost disk, wrong clocks, denials and a loss of all power.

## The black-box check of `5cd4a4c`

Someone who wrote neither the code nor the checks ran each of these once. They recorded **416,879 versions**. No commit was lost, doubled or read wrongly,
and P1 to P8 held. **But both runs on separate machines failed**, on errors that should not have been raised.

| Check | Size | Saved a second, of 300 | Result |
|---|---|---|---|
| Corvid's load on 11 machines, with relays | 187,927 versions on 2,005 tables, 20,272 reads, 61,904 counts | 300.3 in 174 s of calm, and 293 in the worst window | **Failed** `sound` 122 times, all by finding 16 |
| The same, with the bucket alone | 174,282 versions, 17,587 reads, 58,060 counts | 294.5 in 171 s, and 286 | **Failed** `sound` 69 times by finding 16, and once by finding 17 |
| The store's own record in those runs | 229,448 and 187,381 calls | | Every key linearizable |
| `zombies`, seed 337498 | 361 freezes of 60 s, 33,918 versions, 27,919 reads | | Passed |
| `trim`, seed 615128 | 45 faults, 20,752 versions, 16,946 reads; trimmed once | | Passed |

[machines.md](machines.md#under-faults) has the faults. For P7 the two runs judged 18,649 and 16,074 snapshots, and for P8 they read 3,275 and 2,916 past states again.
A trial of one minute at `f97fdff`, with no fault but the lag of listings, also failed on finding 16.

## The black-box check of `7d0742c` and `1e387a3`

Someone who wrote neither the code nor the earlier checks added `crowds`, and ran each check once. The later build changes only SQL's numbers and Python's null rows.
On one machine the runs recorded **437,386 versions** through **614 faults**. No commit was lost, doubled or read wrongly, and all passed.

| Check | Build | Seed | Faults | Size |
|---|---|--:|---|---|
| `corvid` | `1e387a3` | 850476 | 4 | 70,404 versions, 8,463 reads, 22,884 counts. 300.6 a second in the calm, and 295 in the worst window, where 270 are demanded |
| `corvid`, with the seed that once failed | `1e387a3` | 71637 | 4 | 70,278 versions, 8,405 reads, 22,719 counts. 301.5, and 291 |
| `corvid`, with no relay | `1e387a3` | 28749 | 3 | 55,581 versions, 7,221 reads, 18,119 counts. 299.3, and 291. With its upload, the median append took 0.3 s and the median transaction 1.2, against 0.1 and 0.7 with relays |
| `lake` | `1e387a3` | 480380 | 28 kinds | 17,964 versions, 16,008 reads |
| `faces` | `1e387a3` | 313247 | All 30 kinds | 17,497 versions, 14,325 reads; 1,255 commits in SQL, 79 by PyIceberg |
| `sequences` | `1e387a3` | 152682 | None | 4,177 comparisons of a version |
| `store` | `7d0742c` | 386982 | All 19 kinds | 334,261 calls on 4,413 keys |
| `lake` | `7d0742c` | 402217 | 28 kinds | 13,532 versions, 11,726 reads |
| `lake` with no relay, 30% transactions, SQL, movers and newcomers | `7d0742c` | 296034 | 24 kinds | 9,702 versions, 10,940 reads |
| `faces` | `7d0742c` | 521821 | All 30 kinds | 14,367 versions, 11,977 reads |
| `newcomers` | `7d0742c` | 514206 | 28 kinds | 12,896 versions, 13,706 reads |
| `crowds` | `7d0742c` | 855045 | 2, of 35 s | 50,112 versions, 4,616 reads, 8,766 counts. From 20 s after a thaw, no reader in the crowd waited over 2.4 s, and the streams saved 199.7 of 200 a second |
| Slow readers alone, as in finding 15 | `7d0742c` | 307294 | None | 43,781 versions. The slowest answer took 39 s, and the slowest `ExpiredError` 83 s, where 100 are allowed |
| `trim` | `7d0742c` | 483776 | 14, and 28 zombies | 20,133 versions, 15,959 reads; trimmed once |
| `zombies`, all of them | `7d0742c` | 539638 | 372 freezes of 60 s | 41,139 versions, 32,294 reads |
| `sequences` | `7d0742c` | 34913 | None | 4,592 comparisons of a version |
| `unsafe` | `7d0742c` | 866749 | | Caught both stores: 42 of 407 keys, and 373 of 1,105 |

`corvid` had the 32 cores to itself. The others ran side by side, at a load average of up to 313, and those that offer 40 commits a second saved 21 to 40.
Three trials came before: `crowds` on `3421e4e` (seed 714885) and the `lake` with no relay on `91cdd77` (780910) passed, and slow readers alone on `3421e4e` (307294) **failed**, on finding 15.

**On 12 machines,** at `1e387a3` and with no latency added, Corvid's load ran beside SQL, PyIceberg, movers and newcomers. Five machines held the store, five the clients, and two the catalogs and any relays.
They met a partition, two one-way partitions, a 60 s freeze of one machine's clients, a frozen node and a node's loss of power. Then all 12 were cut off from each other, and lost power.

| | Size | Saved a second, of 300 | The store's own record | Result |
|---|---|---|---|---|
| With relays, one of whose machines also lost power alone | 99,731 versions on 2,005 tables, 15,813 reads, 36,201 counts | 298.5 in 157 s of calm, and 290 in the worst window | 129,326 calls on 5,696 keys | Passed |
| With no relay | 98,735 versions on 2,005 tables, 15,092 reads, 35,970 counts | 299.7 in 157 s of calm, and 292 in the worst window | 121,919 calls on 5,696 keys | Passed |

The clocks were within 6 ms of each other afterwards, and were trusted to 50 ms. While the run with no relay was being set up, one node was stopped by mistake, and it came back before the load.

## Earlier builds

Earlier checks recorded over a million versions. None showed a lost, doubled or wrongly read commit. Most ran on one busy 32-core machine. These are the runs that failed:

| Build | Check | Seed | Failed on |
|---|---|--:|---|
| `e649534` | `corvid`, on a quiet machine | 71637 | The rate: 290.5 a second in the calm, but 265 in one window, where 270 are demanded. Finding 13 |
| | Corvid's load on 12 machines with no relay, and 8 faults | | The rate: 137 in the calm, and 88 in the worst window. Finding 14. By mistake its roster named two dead relays |
| | That load for 75 s, with an empty roster and no fault | | The rate: 148 |
| `d8a5df9` | `faces` | 564283 | Finding 12, once |
| | Corvid's load on 13 machines, and 9 faults | | The rate: 292 in the calm, but 265 in one window |
| `a17042c` | `corvid` | 148807 | The rate: 284.6 in the calm, where 285 are demanded, and 259 and 255 in its first two windows |
| | Corvid's load on 13 machines, and 9 faults | | Finding 11. The rate held: 295, and 279 in the worst window |
| `6490629` | `faces` | 789558 | Finding 9 |
| | `corvid` | 244358 | The rate: 274 in the calm |
| `fb37abb` | `corvid` | 268312 | The rate: 295 in the calm, but 267 in its last 17 s |
| `c95f218` | `trim`, smaller, with sleeping writers | 610263 | Finding 9 |
| `bad260a` | A run like `trim` | | Finding 8 |
| Before those | Four of six runs | | Some of the first findings below |

| Build | What passed |
|---|---|
| `83db1a4` | `lake`, `faces`, `newcomers`, `trim`, and `corvid` narrowly: 296.7 a second, and 273 in the worst window |
| `e649534` | Every other check, with 387 zombies while the lake log was trimmed in real time. Corvid's load on 12 machines with relays, through 8 faults and a loss of power on all: 294, and 284 in the worst window |
| `d8a5df9` | `lake`, `trim`, `sequences` |
| `a17042c` | `store`, `lake`, `faces` (on `6257fa8`), `trim`, `sequences`, 63 zombies, and the store alone on six machines with clocks 300 s wrong |
| Before those | `store` twice, and `sequences`; `faces`, `trim` and `zombies`, mostly in smaller forms |

The store's own record was linearizable in each of those runs on 12 or 13 machines. The history of `docs/guarantees.md` has every run's seed and size.

## What it found

| | Finding | State |
|---|---|---|
| 1 | A transaction's commits all carried its first table's id, which the other tables' histories did not show | Fixed, and checked again |
| 2 | A write that raced with nothing got a `ConflictError`, because its handle had cached an old definition | Fixed, with a regression test, and checked again with the seed that failed. It took three tries: single writes, transactions that open a table by name, and those given an open one |
| 3 | Vacuuming a new, empty table more than once removed version 0 from its history | Fixed, with a regression test, and checked again |
| 4 | One call of `changes` never returned, when cleanup expired its versions under it | Fixed, with a regression test: a read that was no longer polled held a lock. No hang since in 783 reads of changes beside a cleaner, of which 705 expired; but such reads never showed it before the fix either |
| 5 | Reading the history of some young, vacuumed tables gave `ExpiredError` | Not seen since an independent fix |
| 6 | After a 403 to a put, the store may close the connection without saying so, which loses the next request | Fixed, and checked again |
| 7 | The replay of a named writer's batch whose commit had expired was given the version of the writer's *last* batch, and an id that was made up. No row was added twice | Fixed, with a regression test: it is now `AlreadyExistsError`. The simulation had allowed this answer, and no longer does |
| 8 | A relay whose clocks had stood still, as on a suspended machine, did not look at the store's again. It refused good writers as being ahead, and dated commits up to 7 s before they began | Fixed in `6490629`, and checked again |
| 9 | In a transaction, the replay of a named writer's *last* batch gets `AlreadyExistsError` once its commit has expired. [The guide](../../docs/guide.md) promises the first commit | Fixed in `e2aa800` where every write carries the name, and the guide now states the exception. A run that met it 22 times in 50 s passes with the same seed |
| 10 | With `via="direct"` or `"inbox"` beside a relay, at Corvid's load, a commit waited 27 s with no fault under way. With two clients in five committing so, all together saved 88 of 300 a second | At `e649534` a `direct` append waited 39 s. Since `83db1a4` such a writer posts to the relay: in `corvid`, `direct` clients saved 976 commits where they had saved 100. The load with two clients in five was not tried again |
| 11 | Four or more threads that read long `changes` through one handle stall all its calls, with the process and the store idle, until requests time out. Four tables gave `UnavailableError` for 300 s, with no fault under way | Fixed in `d8a5df9`, and checked again, alone and on 13 machines. No answer was wrong |
| 12 | An engine that was frozen for 60 s during a rewrite, on a table that keeps versions for 45 s, got 400 "that part of the history has expired" from the catalog. [engines.md](../../docs/engines.md) names no such answer | The refusal was safe, and nothing was saved. It is a 409 since `d7a9253`, with a test of its own. `faces` then passed with the same seed |
| 13 | With S3's latencies, the hottest table took no commit for 0.5 to 1.1 s, 17 times in the first minute of `corvid`, mostly with no fault under way. Twelve of those gaps began within a second after a `direct` client began a transaction that then starved, as in finding 10. Probably the relay's transactions queue behind its first part until that is aborted, after 0.8 s | At `83db1a4` the first minute had 23 gaps, of up to 1.9 s. Since `d1db4e2` the relay drives such a client's transactions. In the first 98 s of two runs at `1e387a3`, one gap had no fault under way: 0.7 s, just after the start |
| 14 | With no relay, Corvid's load is not saved on 12 machines, even with no fault. The rate fell from 229 to 103 a second within 70 s, while the median transaction went from 2 s to 17 s and the median append to 1.7 s. The busiest of the store's machines and the clients' were at over 80% of their cores | Since `de6f095` [one writer drives everyone's transactions](../driver.md). At `1e387a3` the whole load was saved with no relay, on one machine and on 12, in one run each |
| 15 | Behind a round trip of 1 or 2 s, a reader of a busy table with 15 s of retention began again whenever cleanup overtook it, with no bound. Four calls took over 50 round trips, and one 113 s | Fixed in `d5ac6bb`, with a regression test, and checked again with the seed that failed. After 30 s such a reader now gets `ExpiredError`, even of the latest version. No answer was wrong |
| 16 | While listings lag, importing a file that was just uploaded gives `NotFoundError`, even by the file's own name. [compaction.md](../../spec/compaction.md) admits this only of folders | Fixed since: a named file is read, not listed. The check turns to the name when the listing does not show the file |
| 17 | On a machine with no spare CPU, a read got `InvalidInputError` for a 403 while only one of the store's six nodes refused. Probably the other nodes all seemed silent, so that each retry went back to that one | It happened once. Since then a refused request goes to every other endpoint first. Only a unit test shows that this was the cause |

## Earlier, on separate machines

Six machines held the store and two relays, and five ran 400 streams, 60 merges and 40 compactors on 405 tables. In 170 s came a partition, a one-way
partition, a 60 s freeze of one machine's clients, a frozen node, a node that lost its disk, a loss of power on the whole store, and one on all eleven
machines at once. A loss of power drops unsynced writes. The same plan was run three times, with fixes in between.

| Run | Versions | Reads compared | Result |
|---|--:|--:|---|
| First | 5,634 | 7,102 | Undecided: one table's version 1 went unrecorded, which finding 3 explains |
| `86a44ae` | 9,879 | 16,238 | **Failed**, on finding 7 |
| `9027980` | 5,386 | 6,910 | Passed |

About 51,000 commits were offered in each. That load is now `--overload`: two clients in five used no relay (finding 10), and nobody rested.
The store's machines were saturated for much of the time, so this shows safety under overload and not progress.

| The store, through losses of power on every node at once | Calls | Result |
|---|--:|---|
| One client machine, so one clock; two losses and a partition | 11,146 | Every key linearizable |
| Five client machines, clocks trusted to 50 ms; also a lost disk | 141,450 | All 1,515 keys linearizable. Porcupine first ran out of time on 58, and [now decides](../black-box-check.md) the same record in a second. That rests on the 50 ms: at 30 ms 358 keys fail, and at 10 ms 821. The clocks' real error was not measured |

## Earlier runs of the simulation

| Commit | Seeds | Commits | Requests | Failed | Took |
|---|--:|--:|--:|---|---|
| `5e26098` | 100,000 | 3,927,731 | 527 million | 2 | 22 min, 10 threads of a busy machine |
| `e5acaf4` | 40,000 others | 1,559,726 | 221 million | 0 | 11 min, the same |
| `9027980` | 100,000 | | | 3 | 7 min, 32 cores |
| Ten commits up to `c95f218`, while the inbox was rewritten | 28,000 others | | | 8 | |
| **`0805a60` with the fix `8da46d8`** | **100,000** | **4,500,618** | **681 million** | **0** | 7.5 min, 32 quiet cores |
| `5ee4f86` and `e36a679`, after the last fix | 12,000 others | | | 0 | |
| `6257fa8` | 40,059 others | | | 10, all by the limit on real time, while the run itself was paused. They pass at `d8a5df9` | |
| **`d8a5df9`** | **100,000 others** | 3,531,783 writes saved | 733 million | **0** | 15 min, 20 busy cores |
| `e72df6d`, wide seeds | 20,000 | 1,075,423 | 231 million | 0 | 14 min, 6 busy cores |
| `bc5f563` | 12,000 others | 525,378 | 108 million | 0 | 13 min, 3 busy cores |
| **`e649534`** | **100,000, and 24,000 wide** | | | **0** | 12 min, 32 cores on four machines |
| **`83db1a4`** | **75,000 others, and 12,000 wide** | | | **0** | 11 min, 24 cores on three |
| **`1e387a3`** | **21,000 others, and 8,000 wide** | | | **0** | 13 min, 10 to 16 busy cores |
| `f97fdff`, with the new committer | 24,000, and 2,100 wide | | | **9, and 3** | 24 cores on three machines |
| **`5cd4a4c`** | **The same** | 1,055,938, wide seeds aside | 278 million | **0, and 1** | 16 cores on two |

The twelve seeds that failed at `f97fdff` had four causes. None lost a commit or gave wrong rows.

| Seeds | Cause | At `5cd4a4c` |
|--:|---|---|
| 5 | A snapshot was refused as expired, because one of its names had once stood for a table that was now purged | Fixed |
| 4 | A process that read every date a year behind stamped a request by it, and `resolve` could not tell its outcome | Fixed |
| 1 | Three relays advertised one address, and a writer that insisted on relays made no progress | Fixed: a relay now refuses an address that another answers at |
| 2 wide | Writing the dead rows of thousands of files was so slow that the seed passed its limit of 30 s of real time | Faster, but seed 4294969150 passed the limit on a slow, busy machine. Replayed, it takes 17 s and breaks no promise |

Before those the simulation found 18 bugs, one of which lost data. [The journal](../simulation.md) lists them. All are fixed, and each
has a scripted test. **The last was in the code of the clean run at `0805a60`, and none of its 100,000 seeds met it**: seed 1029586 did. So more may remain.

| The run at `0805a60` met | Times |
|---|---|
| Failed requests, 409s, lost replies and late writes | 24,396,806 |
| Stalls; crashes; freezes | 1,226,378; 886,665; 555,286 |
| Outages; clock jumps; every process killed at once | 55,797; 55,440; 27,539 |
| A trimmed position written again | 127,691 |
| Transactions committed; aborted; parts that lapsed with no verdict | 739,107; 205,533; 2,028 |
| Writes that conflicted; that were replayed; whose process died | 400,821; 30,611; 233,502 |
| Unknown outcomes that proved saved; not saved; could not be told | 7,918; 17,106; 30,732 |
| Versions read and compared row by row; of those, by a pin after they had expired | 3,643,335; 49,452 |
| Versions expired; tables purged | 1,768,778; 5,845 |
| Reservations made; renewed; refused; taken over after they lapsed | 251,431; 33,350; 225,962; 7,949 |
| Write sets read; found gone | 155,793; 16,331 |
| Writes saved past three checkpoints; past the end of a stretch | 83,086; 2,589 |

The wide seeds at `e72df6d` made 123,823 edits of namespaces, created 37,734 tables with their rows, and committed 12,391 lists in chunks and revived 4,122. They found no bug.

The run at `0805a60` reached 89 of the 90 counted branches: no request was refused for a clock that is ahead, as every process corrects its own.

An unknown outcome cannot be told once cleanup has trimmed that part of history. Retention here is at most a minute.

## With vouchers and open parts

`14423e6d` and `d90235e0` each ran three times in turn on 32 cores, with `--duration 12 --set history.commits=20000 --set drain_s=3 --allow-misses` and their own runners. The host kept the machine waiting for cores for 6, 170 and 218 s in the first's runs, and for 227, 348 and 39 s in the second's. The check of saved commits passed in every run. The bill was not recorded.

| ms | Commit | Appends' p50 | Their p99 | Warm appends' p99 | First commits' p99 | Transactions' p99 | First reads' p99 |
|---|---|---|---|---|---|---|---|
| `storm` | Before | 53, 55, 55 | 419, 422, 372 | 130, 98, 102 | 563, 527, 460 | | |
| | After | 54, 55, 55 | 133, 172, 147 | 102, 114, 118 | 185, 213, 214 | | |
| `corvid` | Before | 122, 119, 124 | 459, 469, 487 | 136, 144, 206 | 514, 550, 553 | 622, 706, 751 | 447, 440, 475 |
| | After | 84, 76, 74 | 367, 322, 236 | **432, 177, 297** | 314, 367, 247 | 619, 542, 309 | 315, 287, 274 |
| With a credential for each handle | After | 97, 89, 83 | 441, 220, 216 | 252, 131, 133 | 537, 282, 288 | 697, 366, 341 | 332, 258, 243 |
| `tenfold-lake` | Before | 2,264, 3,872, 4,890 | All collapsed | | | | |
| | After | 488, 2,126, 252 | Two collapsed; 622 | | 848 | 1,016 | 2,470 |

**`corvid`'s warm appends were slower in each pair of runs.** [The cause was found later](../one-rule-for-overload.md#one-stall-is-no-overload). The same build's runs with more credentials were quicker than those, so the host may explain some of it. The one run of `tenfold-lake` that held had the least wait for cores.

The last runs of two other workloads, before vouchers, were three of 20 s each. `tenfold` had a p50 of 96–101 ms and a p99 of 439–562, at $2.71–2.74 a million commits. `changes` on a million rows had 50 and 321–325, at $4.33–4.40. `storm` then cost $4.30–4.46, and `corvid` $15.79–16.02.

## With views, grants, exports and shared tables

The first whole run of the tests on these together failed five. Three went by what was no longer so: a list of refused statements, the size of a large append, and the stub of the native module. One assumed that a token service answers in time.

The fifth was a real fault. To tell scans of `ORDER BY ... LIMIT`, every plan was copied before it ran, where it had been copied after. With an `IN` list of a million values and 600 MB to spare, that ended the process in four runs of eight.
A plan is now copied first only if it has such a scan, and 16 runs of 16 passed. A statement with both a very long list and such a scan still holds the extra copy.

The outside check, the whole model, the mutants and long simulations were not run on this code.
