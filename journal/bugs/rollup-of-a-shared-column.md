# `ROLLUP` takes a shared column and its source for two keys

**Showed.** `SELECT k, a.k FROM a JOIN c USING (k) GROUP BY ROLLUP (k), a.k` gives a null `k` in its subtotals. In DuckDB, `k` is `a.k`, which is in every set, so it keeps its value.
A sort by an expression of `k`, where the key is that expression of `a.k`, differs too.

**Cause.** The shared column is a third column of the join (`sql/src/using.rs`), so a set can leave it out and keep its source. `sql/src/twins.rs` pairs the two only for plain keys.

**Fix.** A query with grouping sets is refused if it spells one of their keys both ways (`sql/src/twins.rs`).

**Test.** `test_grouping_sets_refuse_two_spellings_of_a_shared_column`.

**Cost.** None.

**Tried.** Ten groupings over four kinds of join were compared with DuckDB: answers differ only where both spellings are keys.
DuckDB is no sure guide there: for `GROUP BY k, ROLLUP (a.k)` it gives a null `k`, though `k` is in every set.

A fix of some 30 lines was built in `twins.rs`. It writes a `ROLLUP` or `CUBE` out as its sets, gives each set both columns or neither, and counts `grouping(k)` as reading a key.
Of 991 generated queries, 79 wrong answers and 49 refusals became PostgreSQL's answers, no answer that was PostgreSQL's changed, and one still differed, for a reason not found.
Of 764 more, 138 wrong answers and 99 refusals became what DuckDB gives when the column is spelt one way, and none stayed wrong.
But against DuckDB on the queries as written, 8 answers came to agree and 32 ceased to, and a test that wanted two keys failed.
So it was not kept.
