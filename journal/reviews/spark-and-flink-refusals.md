# The refusals of Spark and Flink

A model that wrote none of them ran about 60 statements and streams in Spark, and checked about 170 plans in Flink. Those plans were made and checked, but not run.

| Found | Now |
|---|---|
| An apostrophe in a constant or a name, or a lone bracket in a name, let a job pass [`displaced-rows` and `event-time-conditions`](../flink-refusals.md) | A description that cannot be read counts as unsafe |
| A constant with a line break hid the `HAVING` behind it from `unlisted-columns` | Every pattern for an operator spans lines |
| A first row for each `st.id` or `id / 10` was refused, although the sink's key was that partition | It passes |
| [Two versions of a checkpoint's partition](../spark-runs-once.md) could hide a key | The statement fails |
| A Spark stream that is split and put together by `union` [gives a key its older row](../spark-unordered-rows.md) | A known issue |
| A column that is added while a Flink job runs escapes `unlisted-columns` | A known issue |

Spark's merges, updates and deletes gave the right rows and claimed the right keys, with subqueries, recursive and random common tables, windows and limits. No spelling of an overwrite erased a column that it left out. Flink passed enrichment joins, windows, deduplications, shared views, unions and copies of tables with keys, with either form of operators' names. Lookup joins passed, or were refused as the manual says.

## The changed tests

| Test | Verdict |
|---|---|
| `ErasuresTest`, which was `OldFramesTest` | It has every old case. Three overwrites that erased a column are now refused |
| Spark's `IsolationTest` | Stricter: each kind of source must pass a write of another key, and conflict with one of its own |
| Spark's `SqlTest` | A partial upsert of a doubled key is refused, and both rows must stay |
| Both `KnownIssuesTest`s | Each case that went has a passing test elsewhere, and each that stays names its wrong value or its error |
| `FirstRowsTest` and Flink's `IsolationTest` | Stricter: they demand the refusal, and name the rows of a job that allows it |
| `PlansTest`, `UpdatesTest`, `RanksTest`, `OtherSinksTest` and Flink's `SqlTest` | They demand the same rows, but allow a hazard first. So only `RefusalsTest` and `FirstRowsTest` show which such jobs run with no setting |
