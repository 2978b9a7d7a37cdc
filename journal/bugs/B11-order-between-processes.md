# Between processes, a snapshot may hold a write without one that came just before it

**Cannot be fixed here.** Order between processes holds only beyond the difference of their clocks. A fix was built, but it doubles the wait of a plain commit, and cannot keep up with ten times the load.

**Showed.** One process commits to `a` through a committer whose clock is a little fast. Once that is acknowledged, another process that has read nothing commits to `z`.
A snapshot at the second commit's time has it and lacks the first. The window is the difference of the two clocks: milliseconds if machines keep time, at most 4 s, and up to 15 minutes while a whole store is wrong by that much.
Such a store also broke the order of a writer's own reads and writes, as the simulation's seed 1099520000749 showed.
It broke P5 too. A transaction read `z`, which was then written, and joined it to `a`. [To fit `z`](D7-write-from-two-moments.md), `a` was read as of just before that write. That left out a commit which was dated later, though it was saved before the transaction began.

**Cause.** Order between tables goes by dates. The second writer learns of the first outside the lake, so nothing carries the first date to it.
And a committer ignored a date that a writer did carry, if it was 10 s ahead.

**Fix.** It now follows one that is up to an hour ahead (R9), which is further than any one wrong clock can put it in a bucket. That seed passes with this change alone.
So a job that reads the table which it follows is ordered after it. A write that must follow a date further ahead is refused, until that date comes or `ledgerline repair --accept-dates` moves every log up to it.

A table is no longer read early to fit another, if that would leave out a change of rows which may be older than the transaction. It is read fresh, and the statement, even a query, is [tried on the snapshots around](D7-write-from-two-moments.md) what was read. Two of the three must agree, so one of those is fresh.
A transaction's first statement reads its tables before the lake log, and so knows which commits are older. It needs no trial.

**Test.** `a_write_follows_what_it_read_though_the_store_misled_both_committers`, `test_a_snapshot_holds_what_a_writer_had_read_however_it_was_dated`, and the model's `order` searches, whose clocks are now half an hour apart. The mutant `behind-r9-follows-only-ten-seconds` has the old limit.
`test_a_write_that_must_follow_a_date_far_ahead_is_refused`, `test_a_join_in_a_transaction_holds_what_was_committed_before_it_began`, and the simulation's joins, with the mutant `p5-join-goes-by-dates`.
`test_a_snapshot_holds_what_another_process_had_committed_before` is expected to fail.

**Cost.** A date that is up to an hour ahead spreads to the tables that its readers write, until it comes. Their history stays that much longer, and reads at the present time are [refused](A42-present-misses-commits.md) meanwhile, as are [DuckDB's](engines-and-dates-ahead.md) of those that had a transaction.

A query that joins a busy table to one that its transaction read earlier may run up to three more times, and fails with `ConflictError` if all three differ. A first statement of several tables reads their heads once more.

A date over an hour ahead, as only a folder can have, is not followed unasked, for it would misdate the whole lake: nearly every writer reads the lake log.

A reader alone cannot mend the order between processes, even of the latest snapshot. Let X commit to `a` and Y to `z`, each touching only its own table. Either may have been acknowledged before the other began,
with the clocks set so that every byte and date is the same. A snapshot with just one of them is wrong in one of those histories. So it needs both or neither, and on busy tables there is always a next such pair:
[reading until nothing moves](../ordered.md) was built, and refused 16 snapshots of 20 beside one writer. So commits must either wait out the clocks' error, which is seconds, or all meet in one object.

**Tried.** The lake log is such an object, so every commit was made a transaction, whose verdict is dated after all earlier ones (R8). That is one line in `Writer::deliver`.
With clocks 1.9 s apart, pairs out of order fell from 20 of 20 to none. `testing/scenarios/examples/waits.rs` gave its price, in simulated time with S3's latencies and CPU free:

| Load | Median wait, ms | p99, ms | Puts a commit |
|---|--:|--:|--:|
| One writer | 39 → 131 | 93 → 230 | 1.4 → 3.8 |
| 300 a second on 200 tables with two relays: the hottest | 60 → 107 | 181 → 191 | 1.6 → 2.5 |
| The same: the other tables | 40 → 92 | 170 → 212 | |
| The same with no relay: the hottest | 309 → 333 | 584 → 507 | 3.1 → 3.9 |
| 3,000 a second on 2,000 tables with four relays: the hottest, after 4 s | **105 → 9,176**, and growing | 231 → 12,180 | 1.1 → 1.9 |

With real processes [a transaction took 0.7 s where an append took 0.1](../runs/checks.md). One process would coordinate every commit of the lake, no table could be written while the lake log is damaged or held up,
and each writer that died would hold up its table until its part was aborted. Every user would pay that to close a window which, among machines that keep time, is shorter than a commit. It was not kept.
