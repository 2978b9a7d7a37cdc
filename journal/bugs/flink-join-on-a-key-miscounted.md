# A Flink join on a key lost rows, or kept deleted ones

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** After a right row was updated and then deleted, an outer join, `IN`, `NOT IN`, `NOT EXISTS` or `INTERSECT` left the sink wrong. With mini-batches, an inner join did too.

**Cause.** A join whose condition was only equal columns was exempt from old rows. But Flink counts each `UPDATE_AFTER` as one more match, and a mini-batch cancels it against the next delete. A SQL `UPDATE` had been right while sources gave it as a delete and an insert.

**Fix.** Ahead of a lake's sink, every step that keeps state gets old rows, whatever its kind or condition. A `ChangelogNormalize` works them out itself, and would take given ones for deletes, so it now passes over them. That ends the refusal of plans in which it shares a source with a join. A temporal join's versions still get none, since an old row erases one. Other sinks have [their own fix](flink-other-sinks-lost-retractions.md).

**Test.** `QueriesTest` runs 30 queries on seeded changes, with and without mini-batches and shared sources.

**Cost.** The sources of every join search for old rows. A savepoint keeps the wrong counts that its join had, so start such a job with no state.
