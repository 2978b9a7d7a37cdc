# Reads that are passed on, and openings beside a claim, again

A model that wrote neither attacked [reads that one relay passes to another](../crowds-of-readers.md) for 32 minutes, and [opening a table beside a claim](../opening-beside-a-claim.md) for 15 more than [the first attack](opening-beside-a-claim.md).
The two ran side by side, with a lightly optimised build of the real programs and a store of one node, on a machine with several times more work than cores.
**No answer was wrong, no row was lost or doubled, no call hung, and nothing leaked.** These scripts were not themselves tried on a faulty build.

## Reads that are passed on

Five runs had three to five relays and a maintainer, on the profiles `none`, `express` and `s3`. In three, a relay sent nearly every caller on, and in two only beyond 30 or 100 kB a second. Retention was 10 to 600 s.
The relays' new counters showed **77,414 heads and 89,829 replies to subscribers passed on.**

| | How much | Held against |
|---|---|---|
| Two writers, each with two keyed tables | 6,259 steps: 1,461 transactions, 400 changes of columns, 191 drops or renames and their undoing, 147 restores, 74 replaces, 116 vacuums, 85 compactions, and appends, upserts, deletes, updates and overwrites | Plain rows and columns after each step |
| Fourteen writers on two busy tables, ten of them in transactions | 47,232 commits | Each writer's count of acknowledged and of sent rows |
| Eight readers, half with the read-only key | 46,451 reads: by name, by open handles, in SQL, in snapshots and transactions, and at old versions and times | A state between the last that was acknowledged before the read and the last that was begun. Both tables must be of one state |
| Sixteen subscribers, with and without old rows. Some slept past the relay's window | 19,423 batches of the keyed tables, and 152,362 rows of the busy ones | Their changes, applied in order, must give each version's keys and values. Those of the busy tables must reach the last row |

One relay was killed 74 times and stopped 38 times, and all were killed together 13 times. One or two were frozen for up to 7 s 81 times, and one stuttered 34 times. Relays joined, and came back at old and new addresses. The store lost replies in 34 spells.
The longest read took 5.4 s. No relay was seen to hold over 117 MB, though few lived for long.

**Rights.** Two runs of three minutes had a gateway that denied some keys one table's folder, and a relay that was killed midway.
A caller that could only ever read another table was refused the first one's version, columns, rows and changes, and went on reading its own. `Lake.table` gave it a handle, as the name is in the lake's log.
Callers that lost the right while they were sent on had their last head within 41 s, and in the run that told rows from an empty poll, their last rows within 24 s. The promise is a minute.

**Repair.** Twelve times a table lost two commits that subscribers had been passed, was repaired, and gave up to three versions again.
In eight the relays were stopped first. Every read and new subscriber was then right, and each old subscriber was told that its version was lost.
In four they were only frozen, [against the manual](../../docs/operations.md#lost-segments). No wrong row was given. But twice the table raised `CorruptError` again once they woke, and in three some old subscribers heard nothing for the 4 s that they were watched.

## Openings beside a claim

Each of 209 cases had three relays behind a gateway, which held the put of the table's relay or its reply. In 208, a first opening then passed that claim with no read of the floor. Then one of these happened.

| Meanwhile | Cases |
|---|--:|
| The table was dropped and purged, and in about half its name went to a new one | 40 |
| It was dropped, and a view took its name | 19 |
| The relay was frozen, another took over and changed the table, and the first woke | 19 |
| The relay was frozen as an opening began, and woke after a direct writer's change | 30 |
| The relay was killed and started again, and in some its put landed late | 24 |
| A fourth relay joined before a direct writer's change | 23 |
| The change came through the inbox | 16 |
| `repair` ran after the change, on a sound lake | 18 |
| A later segment was lost, and `repair` mended the log | 20 |

The change dropped or renamed a column, or renamed the table. Old and new handles then opened the table or staged rows 1,901 times, and in 194 cases the first relay read that table while its claim was still held.
None took an old name or column, or refused a current one. Where the table remained, it ended with just the acknowledged rows. In 23 cases the held append ended in `IndeterminateError`, as one to a purged table may.

## What the tests had missed

Each rule was taken out in turn, to see what would notice.

| Without | Before | Now |
|---|---|---|
| The rule that an opening counts only within one chain of claims | The three scenarios of openings passed | `a_rivals_new_definition_is_told_though_its_segment_goes_during_the_look` |
| Its get of the next position, or its wait for a claim that redefines | A scenario failed. The simulation noticed neither, in seven minutes on two busy cores | The same |
| Either half of [the mend of the deadlock](stuck-attempts.md), or both | The flood that was written for it passed on all twelve seeds | `one_that_a_dead_coordinator_began_does_not_wait_for_another_that_waits_for_it` places the two transactions by hand, and takes 1.7 s without the first half. `an_attempt_that_only_waits_is_stuck_after_twice_its_patience` has the second |
| The rule that no rows are staged at a relay that stands in | No test | `a_writer_that_has_given_up_a_tables_relay_stages_no_rows_at_the_next` |
| `read_for_upkeep`, or the maintainer's call of it | No test | `a_relay_with_no_room_turns_a_reader_away_but_upkeep_reads_the_bucket_at_once`, and `a_maintainers_handle_reads_the_bucket_where_an_overloaded_relay_turns_others_away` |

`check-passing` and its short form are undecided unless the relays count both passed heads and passed commits.

## From reading

No race was found. A relay never sends on a reader who waits for a resolve. But a process that was sent on for its heads takes that call to the other relay too, which then polls the bucket itself. That costs only time.

## Not tried

Passed reads have not met the catalog, the connectors, pins, a backup's copy, a table so busy that subscribers fetch its packs, or separate machines.
