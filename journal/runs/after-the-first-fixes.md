# The main job after the first fixes to 0.4.0

These are three alternate runs of `fa67e32f` and `79b8fbef`, on one machine of 32 cores that ran nothing else, with the store on its disk.
Each was `ledgerline-bench run WORKLOAD --duration SECONDS --set history.commits=20000 --set drain_s=5`. In each round of the three workloads, the cores waited for their host for 4 to 63 s, of about 1,200. The load average was not kept.
No run was void, and none left a commit unsaved.

| p99 in ms | `fa67e32f` | `79b8fbef` |
|---|---|---|
| `storm` for 15 s, appends | 145, 146, 133 | 135, 140, 126 |
| `corvid` for 15 s, appends | 184, 177, 211 | 211, **545**, 176 |
| Its transactions | 261, 315, 372 | 310, 592, 301 |
| `tenfold-lake` for 25 s, appends | 675, 332, 402 | 298, **1,753**, 297 |
| Its appends' median | 186, 131, 129 | 128, 120, 118 |
| Its transactions | 1,096, 515, 695 | 506, 2,394, 462 |

The two bad runs followed each other, and their medians were normal, so each had one stall and recovered. The store's disk has caused such stalls before, but these runs did not keep the store's own waits, so that is only a guess.
Three runs show no cost of the fixes, and cannot rule out a small one. The processor time of a round rose by 1.3%. Nothing here times Python, SQL, the catalog or the connectors, whose fixes are all untimed.

## The checks of those fixes

Three independent tests, each run by a model, found 26 more bugs in 0.4.0. Seven more tried the fixes, and found about 50 faults in or beside them; [the reviews](../reviews/README.md) have each. Four of the seven tested for only 10 to 20 minutes. The mends of what they found have had no second test.

- The real builds of 0.1.0, 0.2.0 and 0.3.0 passed all 18 tests of `scripts/check-releases`. The real 0.4.0 was tried only by those reviews.
- Of 191 outside cases and controls for the core, SQL, rights and the operator's tools, 181 passed and one was skipped. The nine that failed are in the README: four of clocks, two of an outage's messages, a timeout that is overrun, a snapshot from before a replace, and a needless refusal.
- No long black-box check, no long simulation, no full model and no mutant was run. The model and the simulation have neither stopped jobs nor a statement's sources, and the simulation believes any refusal of an undone batch.
- The golden lake of 0.4.0 has no sharded resolve. Only the lake `resolves` has.

The first whole run of the tests shared its machine with those reviews, at a load of over 150. It failed [a takeover of shards](../bugs/a-takeover-of-shards-waited-for-room-that-it-had.md), two indexes, a golden lake by its timeout, Azurite's racing writers by an unknown outcome, and `test_a_handle_keeps_its_token_service`, which got a second key. The last three were not explained beyond that load, and passed in the next run.

That run failed the takeover again, and three tests of access that raced themselves or measured the wrong thing:

| Test | Cause | Change |
|---|---|---|
| `test_the_audit_log_has_each_commits_own_version` | From reading, two copies of a held put each made the rival's append | Its hook takes a lock |
| `test_no_fault_lets_a_load_outlast_a_revocation_or_miss_a_grant` | A request walked the environment while another thread changed it | It looks for no proxy |
| `test_long_values_that_fit_are_taken` | Most likely its limit of 2 GiB, which counts reserved addresses. In 24 runs those came to as much as 1.97 GiB, while the catalog held 0.72 at most | The limit is 3 GiB, and the catalog may never hold 1.5. Nobody else has read that change |
