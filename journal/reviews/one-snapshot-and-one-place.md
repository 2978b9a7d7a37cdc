# Statements that come first, yields and counts

A check of [one snapshot](../one-snapshot.md) and [one place](../one-place.md), on the real programs, by one who wrote neither.

## Found and mended

| Bug | How it showed |
|---|---|
| A later table lacked a transaction that came before a write which an earlier table had shown | It was listed for queries of tables that were opened late. Scans had it too, and so had tables that the handle had used. Beside one writer that took turns between transactions and lone writes, readers were shown such rows within seconds, with a relay and without |
| One fast clock put a yield between two writes of one process | A clock 1.9 s ahead wrote to a table that the job had only opened. The job yielded to a stream's first upsert, and overwrote its second |

[The rule's file](../one-place.md#what-a-second-check-found) has both mends. The second holds only for a job that opens its tables first.

## Attacked, with nothing found

The oracle was the product itself: a twin lake, in which the same writes ran one at a time.

| Attack | Size |
|---|---|
| Ten statements with a source, overtaken in two waves. The rivals gave parts of nested structs, other columns for each key, nulls for the rest, deletes within `apply`, transactions of several upserts, compactions, restores, overwrites and changes of columns. Tables had partitions, a doubled key or no key | About 800 races. After each, `changes`, a subscriber, `get`, `count`, pruned scans and a compaction had to agree with the scan |
| The same writes as a job that yields, opened first or not | 150 races |
| Sources behind counts, extremes, limits, joins, unions and recursion, which got rows, swapped their columns' names, were dropped and made again, or were restored | 138 races |
| A merge of 320,000 keys that came first or yielded, with three waves of rivals and a compaction | Both were right |
| A rival transaction of up to 400,000 partial rows | Right. From 30,000 keys, one that mixed its columns or deleted a key refused the statement |

One race fitted no order: a rival's `UPDATE` matched no row, and would have matched the statement's new ones. That is the write skew which the rule's file admits.
Upserts that Flink or Connect staged were not run beside a merge.

## The tests that changed

| Test | Verdict |
|---|---|
| `test_starting_again.py` | Each now names the exact rows of the one order that the rule gives, often with their values. The deleted test demanded a landing past an `UPDATE` of the statement's row, which is now a refusal, and the test above it demands that |
| `test_yielding.py` | As strict. Its expected failures pass, but for the overwrite, which must now be refused. The partial upsert that a yield once laid last must still land, with either order of the tables' ids |
| `test_redo.py` | Too loose: it let the rival's key miss its update, though the source had not changed within the statement's bounds. It is exact now |
| `overtaken.rs`, and the expected failure for counts | As strict. The first follows the new definition, and `test_a_delete_by_a_count_spares_later_rows` replaces the second in six ways |
| The simulation's statements, and the black-box check | Unchanged for statements with no source. The black-box check lets any statement with a source be refused, so only `test_one_snapshot.py` demands that they land |
| `test_one_snapshot.py` | It judged before it had shut out its rivals, so a put in the background could have failed it by chance. Mended |

The two mutants that were not kept each fail `test_one_that_comes_first_is_refused_by_a_write_that_would_have_met_its_rows`. The one that passes an unseen commit hides whenever the statement has undone a row of its own, since that makes it depend on all rows anyway.
