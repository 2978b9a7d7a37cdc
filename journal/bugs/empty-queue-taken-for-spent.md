# A `map` over a queue is refused once it is staged while the queue is empty

**Open.** In part: it is still refused if rows that it gave earlier are not yet committed, or were committed by another process. It is an error, and nothing is lost. A new `map` works.
`test_a_map_over_an_empty_queue_may_be_staged_before_its_last_rows_are_committed` is expected to fail.

**Showed.** One `map` over an iterator of the caller's own was staged and committed, and then given to `stage` again while it had nothing to give. That was refused, and so was every later use. A transaction did the same.

**Cause.** [The fix for retries](spent-columns-and-retried-transactions.md) takes such an iterator for one whose rows went into a try that was never saved. It was not told of commits.

**Fix.** It is told of this process's commits. A `map` or `filter` over the caller's own iterator may give nothing once all its tries are saved, except to an overwrite.
At first that excused too much, so that rows were left out in silence: a `map` over a reader or a file, and one whose commit was only replayed. Both are refused again.

**Test.** `test_a_map_over_a_queue_may_be_staged_while_that_is_empty`, and the four after it.

**Cost.** A number is held for each try that is not seen saved, for as long as the iterator is.

**No fix is possible** for the rest. `a = stage(rows); b = stage(rows)` is harmless if `a` is committed later or elsewhere, and a retry that has lost its rows if it never is. The second call cannot know which.
