# Flink gave a key an older append if its source was split

**Found by** an independent test of the connectors, run by a model.

**Showed.** Two branches of a `UNION ALL` copied a table with no key into one with a key, and up to half the keys ended with a stale row. From reading, so would two `INSERT`s, and a `LakeSource` ahead of a step with another parallelism.

**Cause.** Each branch was put in order by itself, and only the edges of SQL's sources were kept in one subtask.

**Fix.** `AppendOrder` lists every route from a source to a sink with a key. Two routes from one table to the same columns are refused as `split-sources`. An edge that deals rows out is sent to one subtask, for programs too. Any edge or step that is not known to keep order is refused as `unordered-rows`. A wrong guess was that batch mode could hide a plain union in a `MultipleInput`. No plan showed one, and Flink's planner fuses a union only behind two joins.

**Cost.** A split whose branches have different keys was right, and must now be allowed by name. A program's `rebalance()` on such a route no longer spreads its work.

**Test.** `AppendOrderTest`.
Of all the queries in the module's earlier tests, one met the new refusal: `DecimalsTest` splits a table into branches with keys of their own, and now allows that.
