# The promises under faults, after the fixes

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
Not added: Spark's overwrite (D1), which PyIceberg does not send, and a reader by time that may not write, for whom A6 is open.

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
