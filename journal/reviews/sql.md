# Review of the fixes to SQL and to text files

**Attacked.** About 600 hand-written statements against DuckDB, for D9 to D11, D31, A1 and A19 to A28: correlated subqueries
in deletes, updates and merges, tuples with nulls, frames, grouping sets, draws, named subqueries on keyed tables, and stored
values. About 90 files and frames for D12, D22 and A16 to A18, and a few commands with a full output for A37.

**Held.** No delete took a wrong row through a subquery, a tuple or a total. A correlation two levels deep, or by anything
but `=` under an aggregate, is refused. Each value of a text file was kept or refused.

**Found and fixed.** [Stored fractions](../bugs/fractions-cut-when-stored.md), [`median`](../bugs/median-next-to-infinity.md),
[`~`](../bugs/regular-expressions.md), [groups under `LATERAL`](../bugs/lateral-groups-repeated.md), and
[some smaller faults](../bugs/small-faults-of-sql.md).

**Changed tests.** `f = ANY ([0.0])` in `numbers.slt` now asks for the right count, where it asked for a refusal.
The fuzzer had stopped dividing by a zero with a sign. That hid a difference in `greatest` and `least`, so it does so again.
It no longer excuses a fraction that is cut when it is stored.

**Left.** `(a, b) NOT IN (SELECT ...)` is true if a member differs beside a null, as in the standard; DuckDB has it unknown.
[A later review](sql-functions.md) tests that against SQLite.
