# A running maximum, minimum or count was taken for sorted

**Showed.** `SELECT max(x) OVER (ORDER BY id) AS m FROM t ORDER BY m LIMIT 1` gave null. A `count` over a frame that moves was not sorted at all.

**Cause.** DataFusion knows that these never fall, or never rise, as rows are added, and so drops a later sort. But their nulls come at the other end, rows leave a frame, and each partition starts again.

**Fix.** In a window, no aggregate tells DataFusion that of itself (`Way::Unsorted` in `sql/src/moving.rs`).

**Test.** `test_running_extremes_and_counts_are_sorted_when_asked`.

**Cost.** That sort is run.
