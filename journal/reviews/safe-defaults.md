# The promises under faults, after the defaults were made safe

This checks the fixes since 0.1.0 from outside. No run of the fixed code broke a promise. All ran on one machine of 32 cores, at a load average of 40 to 140.

## Runs

The independent harness is kept apart from this repository. It deals faults for 220 s to five store nodes, the servers and 16 clients, and then tests its own judge on 54 doctored records.
These runs used the `release` build of `7dd015bb`, and all four passed.

| Seed | Relays | Faults | Commits | Doctored records caught |
|--:|--:|--:|--:|---|
| 191930 | 2 | 81 | 12,833 | 51, and the other three found nothing to edit |
| 10840 | 2 | 87 | 13,265 | 54 |
| 1071 | 0 | 72 | 10,171 | 54 |
| 474757 | 0 | 79 | 10,595 | 54 |

[The black-box check](../../testing/checks/README.md) passed in each of these runs.

| Build | Load | Seeds with relays | Seeds without |
|---|---|---|---|
| `7dd015bb`, release | `check-edges`, with `--rivals 1 --sql 2` | 371356 | 565621 |
| `7dd015bb`, debug | The short `faces` | 972415, 100347, 411481, 112245, 436261 | |
| `7dd015bb`, debug | The short `newcomers` | 13405, 692127, 817859, 452234, 789061 | |
| `7dd015bb`, debug | The scenes, for 20 to 40 s | 632201 | 982267, 166263 |
| `a879c480`, debug | The scenes, rivals, changers, SQL and engines, for 90 s | 938379 | 963815 |

The new checks can fail. Before `INSERT` looked at keys, `unique` found four rows with one key (`738c8743`, seed 237904).
With clients of 0.1.0 it failed too, and `foreseen` found both an erased column and a past time that changed for a read-only reader (seed 445428).

Of 326 reproductions of known faults, 286 passed on the release build. Two more, which need Spark 3.5 and Iceberg 1.9.2, passed apart. Six were skipped because Spark with no token is now refused.
Thirty fail for troubles that these fixes did not take up: forms of input, needless conflicts of merges, memory, and the limits of real clouds.
Two erase a row while a folder's clock leaps, so cleanup now refuses them. Both pass with `LEDGERLINE_TRUST_CLOCK=1`, and `test_folder_erasure.py` does the same in fewer days.
The 99 about everyday calls, SQL and keys ran again on a debug build of `b44cf962`, where 98 passed and one was skipped.

The `wheel` profile, the benchmarks and the long runs were not tried.

## Changed tests

Every test, mutant and workload that lost or changed a line was read. The benchmark offers the same load, and `make test` still runs every suite and seed.

| Had become weaker | Now |
|---|---|
| `conflicts` excused any lost `INSERT` on a table that an engine ever rewrote | The version that it lost to must be an engine's rewrite that raced it |
| Four queries with `*` left the suite when they became refusals | Their refusals are tested |
| Only a write was tried through a link that leads nowhere | A read is tried too |
| The documents' examples ran with tokens turned off | They run with the default |

These stay weaker:

- The test that an old copy under a mount point does not stand in for its volume went with the notes of volumes, and so did that protection. It is now [an assumption](../../docs/guarantees.md#what-they-assume).
- Two tests of a queue that is used again, after a replayed commit or an unfinished transaction, went with [the guessing about spent sources](../bugs/A43-spent-reader.md).
- [Three load tests](../bugs/collapse-under-load.md) are expected to miss their limits, so nothing bounds by how much.
- `conflicts` excuses an engine's append that loaded a table with no commit and then lost a race. The catalog now refuses that on purpose.

One change made `apply` take a key's partial rows in order. That broke the promise that a key's last row wins, and `8a275cf5` took it out again.

## The wheel

The outside check then ran twice on the wheel of `a879c480`, which has all the later changes to the code. Both runs passed, and caught all 54 doctored records:
seed 796509 with two relays (15,484 commits, 81 faults), and seed 668241 with none (15,175 commits, 80 faults).
