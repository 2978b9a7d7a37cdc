# After `JOIN ... USING (id)`, the bare name was refused or taken for another column

**Showed.** "Ambiguous reference to unqualified field id", for `-id` in `ORDER BY`, `GROUP BY`, `HAVING` or a later `ON`, and anywhere after a `NATURAL JOIN`.
That was thought to be all, but there were wrong answers too. In `SELECT id + 10 AS id ... GROUP BY id HAVING id > 2`, in `QUALIFY` and within aggregates, the name was taken for the result's.
`SELECT b.id ... ORDER BY id + 1` sorted an outer join by `b.id`. If two joins shared the name, the last won.

**Cause.** The planner sees three columns of that name, and so looks elsewhere or gives up. We gave the name its table only in the select list and `WHERE`, and only for `USING`.

**Fix.** Each name that may be shared is planned beside the shared columns that it may mean, and a hook takes that column wherever the planner would have found an ordinary one (`sql/src/shared.rs`).
A sort key that is just a name is left to the planner, since it is first the result's.
That at first had `SELECT a.id ... GROUP BY id` refused. Now, if one of the shared column and its source is a key and the other is read, both are keys (`sql/src/twins.rs`).

**Test.** `test_sql_names.py`, and `test_a_shared_column_may_be_negated_by_its_bare_name`, against DuckDB.

**Cost.** `SELECT max(x) AS id ... GROUP BY y HAVING id > 2` is now refused, as it is where `id` is an ordinary column, and in PostgreSQL.

**Tried.** To qualify the name in the other clauses too. That cannot serve a natural join, whose names are not known before planning.
