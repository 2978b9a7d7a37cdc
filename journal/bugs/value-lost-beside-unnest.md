# A value beside `unnest` was taken for the column that it reads

**Showed.** `SELECT sum(z)::TEXT, unnest([1]) FROM c` gave a number. So did the cast of a window, of a key of the groups, and of a column of a subquery with no alias.
Over such a subquery, `SELECT -z AS z, unnest([1])` gave `z`.

**Cause.** Beside `unnest`, DataFusion's planner gathers every value and the columns that it reads, and keeps the first of each name. A cast has the name of what it casts.

**Fix.** Such a cast is put in a call, and so has a name of its own, unless `GROUP BY` lists the cast itself. Where a result takes the name of a column that is read, the subquery gets an alias, so that the query is refused as it is over a table (`sql/src/unnested.rs`).

**Test.** `test_a_value_beside_unnest_is_not_taken_for_what_it_reads`, `test_a_result_beside_unnest_is_not_dropped_for_the_column_of_its_name`.

**Cost.** Such a cast with no alias is named `coalesce(...)`, in some grouped queries that were right too. Under `GROUP BY ALL`, a `HAVING` that repeats it is refused.
The alias also refuses `v::BIGINT AS v`, whose cast was dropped though its values were right.

**Tried.** To leave the cast as it is under `GROUP BY ALL` brought wrong answers back.
