# Tests that were loosened

A model read every change to a test between 0.1.0 and `7a2b1bb6`, and listed those that had become weaker with no review. Another model, which wrote none of the fixes, put them back and then read the changes made since.
It read every removed line of a test from `519d2059` to `cf0315db`. From before `519d2059` it read only the files named below, and the tests whose names had gone.

## Up to `7a2b1bb6`

| Test | What had happened | Now |
|---|---|---|
| Transactions on a store that slows down | Deleted with a revert | It was already back, on 24 seeds, in `slow_stores.rs` |
| A relay joins under transactions | 500 ms became 600 | Under 500 again, on all 24 seeds |
| A relay's drain | It no longer committed anything | A second test stops the relay during a commit, whose own reply must have the version. It fails if a session ends before its calls |
| The judge of open parts | It passed any `UnavailableError`, any conflict, and a subscriber that got nothing | A refusal needs a run with faults, and those of P5 and P8 a reader that may not write. A conflict needs an unseen change of its key. Subscribers must reach the last write |
| The simulation's kinds of seed | Open parts never met crowds, statements, sinks, undrops or merges. Seven kinds never had carried files in the short form | A new kind mixes them, and all kinds run with carried files |
| A writer that cannot reach its relay | One seed of four need not use the inbox | That stays. In a second test it can win no position, and must use the inbox on all 24 seeds |
| A late copy of a board | The test became one of a slow put | The old test is back, **and fails**. [The bug is open](../bugs/late-board-hides-a-resignation.md) |
| Shared pings | The limit grew with the time taken | Twelve again, and the time is bounded too |
| Lost segments that a summary has | The loss came after 70 s | After 6 s as well |
| The benchmark's small run | Its files were no longer carried | Both sizes run |
| Opening a table in an outage | Reads of the list of relays were excused | A second test demands that they are under way beside the label's. It uses no clock |
| The order between processes | Its expected failure was not strict | It is. It skips itself on a machine too slow to stage the race |
| The simulation's excuse for undrops | It was added after failures | Sound. It excuses only a change of definition that began before the undrop |
| The publishers' retention | It was shortened later | Sound. It is short before the first round of writes |

The mixed seeds found two mistakes in the simulation itself. A refusal for an offset names the latest version, and the checker rejected it if that was a resolve. It now demands what it never did, that some commit moved the offset from there.
And a subscriber counted the rows that a redone statement had killed in its own files.

Under faults, the judge of open parts still does not ask which fault explains a refusal. `adopt` has still not run under faults, nor this store through a loss of power.

## Since then

| Test | Verdict |
|---|---|
| `model/replica.rs` | **Looser.** It threw away the rows that show a dropped column's values go. It now works them out, and demands exactly those |
| The gap test in `cleanup/losses.rs` | It follows a change of behaviour: lost commits' rows are given up, by the user's word. It only counted files, and now demands the six that were not lost |
| `bucket/tests/faulty.rs` | **Looser.** It passed over a new handle's limit, which it now asserts |
| Trino's two races | **Looser.** They ran only with `session=USER`, and now run without it too. Leaving reports of scans out of the count is right, since they come in no set order |
| `test_every_kind_of_request_twice` | **It lacked** reports of scans and the exchange of tokens. It now sends both, and compares with what Java's clients are offered too |
| `thin.rs` | **Looser.** With hedges, its separate limits allow a cold read 13 requests. A new test holds an unhedged one to the specification's seven. The append's 25 are the counted cost of watchwords and echoes |
| `scenarios/transactions.rs`, `receipts.rs` | Slower, and as strict. Each allows just [the looks for lost segments](../bugs/commits-on-a-lost-segment.md) after a rest, and the old limit when warm |
| `test_lagging_imports.py`, `test_compaction.py` | As strict. They demand a refusal where they demanded a wait or another error |
| `encoding.rs`, `test_backup_safety.py`, `subscribe/places.rs`, `WorkersTest.java` | No assertion was removed or weakened |
| `known_issues/test_relays.py`, `test_operations.py` | Their tests moved to their subjects under the same names, without their marks |
| `relayed_reads.rs`, and two mutants of echoes | The rule that spared an echo is gone. The simulation no longer waits 31 s before it reads a copy, which is stricter |
| `tables/transactions.rs` | Two tests demanded that a transaction on a stale handle is saved, and now demand one refusal. They are as strict, but of [a weaker promise](../../spec/conflicts.md#changes-of-definition) |
| The store's harsh profile | It now asks for a 503 at other keys during a burst, and no longer at the burst's own. That still shows one allowance for the bucket |
| `thin.rs`, `relayed_reads.rs`, since vouchers | A cold read's four requests and a cold append's 16 are back. The test of echoes went with them, and one mutant of vouchers replaces their two |
| `relay/tests/rights.rs`, `http.rs`, `sessions.rs`, `outcomes.rs` | A policy is now given with `deny`, which vouchers obey too. The test of older releases' calls is gone. A table that must gain nothing may gain permits, which the simulated network used to leave out |
| The outside case of a subscriber that may read only the roster | Its gateway found the reader's key only in `Authorization`. Vouchers now go there, so it passes unchanged. `test_rights.py` has the case on Ceph's own policies |
| The three rows above | [A second reader](vouchers.md#the-changed-tests) found them as strict, but for a deleted test of permits, which is back |
| `test_a_relay_takes_no_voucher_if_its_store_checks_no_signature` | Its gateway knows a voucher by its header, as the query is gone. A second reader found that it then passed for another reason: its made-up replies lacked the store's `Server`. It now changes only the store's refusals, and has a control in which vouchers are taken |
| The check `races` | Its relays and its follower also list an endpoint on port 0, so that they sign for one spelling. A second reader found that a relay whose other endpoints are silent then fails at once, where it would hang. So the other checks' relays do not list it. No check in this repository uses vouchers for writes under faults |
| The check `rows` | Two more of curl's messages for a cut connection pass before DuckDB's `COMMIT`, since a catalog that was killed during an `ATTACH` gave one. A second reader found it as strict about data. It can miss a handler that panics and drops its connection |
| `test_a_library_s_thread_that_has_called_us_does_not_keep_its_program_from_ending` | Its program hung in 5 of 200 runs on a loaded machine, and with no Ledgerline in 1 of 200, in pyarrow's `ThreadPool::Shutdown`. After a hang it now runs again, unless a thread is in `pause`, where ours would hold it. A second reader asked for that condition. It was not tried against the old bug |
| The model's cases of open parts | **Looser.** When parts came to be closed by a message, they lost the case with brief tickets, a cycle's reader and delete, and a bystander's delete. The last two are back as `open-cycle-read` and `open-bystander`, though the second is no longer among the short searches. **The first is still weaker:** it no longer finishes, so `open-brief` has its three parts, and `open-brief-passing` two with the append. That a write passes a committed part, and that a reader waits, can no longer happen: `check_places` fails on either |
| The model's removals `TimeAfterOpening` and `RoomForPassing` | They went with their rules, as no verdict is dated ahead any more. `DateFromClosing` stands for both |
| `cleanup/open_parts.rs` | **Looser.** Its appends had no files. They have again, and those are in the bucket |
| The simulation's `MayNotWrite` | It excused a read-only reader's refusal, and nothing does now. That is stricter |
| The simulation's relays | **Looser.** They always offered open parts, where the product waits for eight transactions. Half of the plain seeds now wait for two, or for eight |
| `bucket/tests/contract.rs` | Its clauses moved into the product, and return what they found. The tests give them no patience, so each request must succeed at once, as before |
| `refusals.slt` | A namespace, a replace and a view are no longer refused. Each case became the nearest statement that still is: a missing table, a replace with a default, and a materialised view |
| The benchmark's test of a large append | Large writes now use zstd, so the same rows make 5.6 MB. The rows are unchanged, and the test holds them to the same 10 MB under Snappy. A run with `large_share` therefore sends fewer bytes than it did |
| `positions.rs` | The test that damages one value now asks for Snappy, as it looks for that value's bytes. A second reader found its assertions unchanged. Nothing bounds one row's cost under zstd |
| `hindsight.rs`, `scenarios/transactions.rs`, `test_check_bucket.py`, `ColumnsTest.java`, `test_spark.py` | A second reader found them as strict. The last two demanded that a replace is refused, and now demand its columns and rows |
| `test_an_outage_of_the_token_service_stops_no_request_while_the_token_is_valid` | On a busy machine its first key was the third that the service had made, as two answers came late. It now demands that the first key in use, whichever that is, serves through the outage. [It has since had a second reader](#a-second-reading-before-040) |
| The simulation's `actors/by_key.rs` | A second reader found it as strict, and no check was removed. Its background resolver now takes all shards in a third of its turns, but rivals and the last resolve always do, and two more branches must be met. Its mutants were not run again for this |
| `test_beside_a_relay.py` | A second reader found it as strict. The two tests that left it when it moved are there again, or in `test_erasure_beside_a_relay.py`. That of failing puts has a timeout of 20 s, not 6, and no longer excuses its first commit. The control of the test of vouchers passed if its count was missing or was 2, and now demands exactly 0 |

## A second reading before 0.4.0

A model that wrote none of these changes read them. It ran those that are marked so on the optimised build, and they passed.

| Test | Verdict |
|---|---|
| `test_rights.py` | Stricter. Its pattern for all logs matched no key on Ceph, and each log now has its own. The older tests now run with `LEDGERLINE_TRUST_READ_VOUCHERS`, so one new test alone has the default. That test demands a denial, and so would notice patterns that match nothing |
| `test_rights_at_a_gateway.py`, run | Stricter. Its two older cases set that variable, so the relay still judges their vouchers. The new case fails on the build before the fix. A fourth, with objects that are alike and our store's own `Server`, passed too and was not added |
| `test_beside_a_relay.py`, run | Stricter. It demands the whole line of the count, with exactly 0 or 1 |
| `test_a_run_must_use_the_vouchers_staging_and_passing_that_it_is_for` | As strict. Its three cases have the same counts and codes, and two are new. It no longer has a run that demands vouchers and no passing, which the short run `vouchers` is |
| Connect's `tombstonesWithKeysInAnotherFormFailThoughNoRecordHasBothKeys` | **Slightly looser.** It needs `lake.trust.keys` for its sound tombstone, and its assertions are unchanged. But it also lost its topic of dead letters, so it no longer shows that these four keys fail the task where they could be set aside. `TaskTest` shows that for a quoted key. It has those two settings again |
| Connect's `keysThatProveToDifferAfterTombstonesFailTheTask` | As strict. Only the first task trusts keys, which it must to reach the case. A new test demands the default's refusal |
| `refusals.slt` | As strict for what is still refused. No test was found that now asks for the message about a name with several parts, which a column can still get |
| The benchmark's test of a large append | **Looser.** It holds the rows to 10 MB under Snappy, which the benchmark's own tables do not use. Nothing bounded the bytes that a run sends, about half as many. The test now bounds both. Runs of `fleet` before and after zstd have the same rows, but send different bytes |
| The outage of the token service, run | As strict about the outage. It no longer demands that the first key was the first made, which another test in its file does |
| Four outside cases of imports that gained `trust_listing`, run | As strict. Only their setup changed, as the test store's listings are no longer trusted |
| The outside case of an import that may not look above its folder, run | **It had been missed.** It excuses `InvalidInputError`, and so passed on the refusal of the listing. With `trust_listing`, which it now has, it meets its own two refusals again |
| The outside case of a partial upsert in a transaction that yields, run | It follows [a new promise](../../spec/conflicts.md#yielding), by which the stream's row wins in every table. It still demands no refusal and an exact row. Only its control now shows that the upsert is saved |
| The outside case of the newer of two rows, run | It follows a new promise, by which a key's rows have no order. It demands the refusal, and that all three rows are unchanged. It and its control now expect the same, and their names are out of date |

## A load that reaches the catalog twice

The black-box check `meddling` failed once on a refusal that the catalog's rule gives. The meddler had delivered an engine's load twice, with a commit between the two. The catalog judges a write by its client's oldest load, and cannot know which answer was used.
The checker `sound` now allows that refusal only in a run that repeats calls, and only if the version that it names was still the latest acknowledged when the attempt began, and is older than the one that the engine saw. Two doctored records show that it still catches the others.

## The work on speed

A second reading, by a model that wrote none of the changes, found no promise that gives less than in 0.4.0. It found these checks looser, and they are not mended.

| Check | How |
|---|---|
| `check-openings`, and the [outside check's](../runs/outside-check.patch) count of parts | Open and floating parts go into one count, so a run can pass with no open part. Those still ship, for the transactions of 0.4.0 |
| The outside check's stopped jobs | It takes any refusal that names a restore, for any table and for the rest of the run. No stopped writer is resumed |
| The simulation's reservations | In a table with a floating part, the product's own state says when one ends |
| The load that came twice | It does not check that this very load was repeated |
| A slow relay on real processes | It has no limit on waits. The simulated test keeps those |
| A yielding commit's timeout | It may take 14 s, where it had 10. A count of its puts now tells the old bug apart |

Two tests changed after that reading. The test of UUIDs writes each frame back from a new scan, since a stale DuckDB relation is now refused. The files of the lagging imports both lie in subfolders, since `adopt` now refuses the other layout.
