# The fixes for `*` beside a subquery's `USING`

**Tried.** 3,000 generated statements, before and after the [fixes](../bugs/wildcard-drops-a-shared-column.md) and in DuckDB: CTEs, set operations, laterals, time travel, quoted names, column aliases,
self-joins, `EXISTS`, `DISTINCT`, `ORDER BY`, `CREATE TABLE AS`, `INSERT` and `MERGE`. Over half are refused both before and after, many for a repeated name. The order of rows was not compared.

**Held.** None of 1,124 right answers changed in its columns, their names or their order. 63 wrong answers and 41 refusals became DuckDB's answers.

**Found.** A subquery of `a.*, d.*` was given an alias though its join shares nothing between those two, so `a.k` outside it was newly refused. Now only two sides of one such join count.
`ORDER BY -x` still drops the column, since the key is removed with a `*`. That is a case of the open bug.
