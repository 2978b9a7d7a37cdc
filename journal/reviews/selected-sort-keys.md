# The fix that selects sort keys

**Tried.** About 800 statements, against DuckDB and the build before the fix. 75 sorted queries were each run alone, with limits, as subqueries, named subqueries and arms of unions, and in `CREATE TABLE AS` and `INSERT`.
Others had keys that are random or can fail, correlated keys, changes, a transaction, `EXPLAIN`, mistakes, and sorts twenty deep.

**Held.** No private name reached a result or a table, and no error's text changed. Only `EXPLAIN` shows the names.
The fix's changes to tests are as strict: each case that was to fail or be refused is now compared with DuckDB, and the refusal beside `unnest` is still tested under `DISTINCT`.

**Found, and fixed.**
- The fix removed two guards that [the keys which stay](../bugs/sort-key-printed-alike.md) still need. Sorts beside a wildcard, or in a statement that falls back, were wrong again.
- A key that named a selected subquery held a copy of it, so copies multiplied with depth. `test_a_sort_key_does_not_copy_the_subquery_that_it_names` shows it.
- Older: [a value beside `unnest`](../bugs/value-lost-beside-unnest.md), and [a place in brackets](../bugs/sorted-by-a-place-in-brackets.md).

**Checked in turn.** Those fixes were held to DuckDB and an earlier build on about 1,100 sorts and queries with `unnest`, and to DuckDB on TPC-H at scale 0.01 and TPC-DS at 0.03 (17 give no rows). No answer became wrong.
`HAVING` could no longer name a cast beside `unnest` that `GROUP BY 1` named. That is fixed, but for [`GROUP BY ALL`](../bugs/value-lost-beside-unnest.md).
An `array_agg` with no `ORDER BY` of its own need not follow a subquery's order.

**Left.** The time to plan scalar subqueries still about doubles with each level, as it did before the fix.

**Not tried.** Rival writers while a statement is planned twice, and large tables.
