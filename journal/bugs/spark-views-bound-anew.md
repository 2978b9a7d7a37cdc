# Spark's views put values under other names after a replace

**Found by** an independent test of the connectors, run by a model. The project's known issues had the structs and the subqueries.

**Showed.** After a replace, `SELECT id FROM (TABLE a UNION ALL TABLE b)` gave another column, and `WHERE hash(*) = ...` lost rows. So it was with a `*` over a struct, and a subquery's bare name could pass to its outer query. A view of a `DOUBLE` rounded a `BIGINT`.

**Cause.** `ViewStars` listed the steps that use all of a table's columns, and the list was short.

**Fix.** It lists the steps that are known to use only the columns that they name, and holds the columns beneath any other. `ViewBindings` notes the names that subqueries take from outside, and the fields of structs in a view that spreads one. A read that binds otherwise is refused, and so is a cast that can change a value. A `*` over `IDENTIFIER(...)` cannot be saved.
A digest of the whole analyzed plan was weighed. That plan depends on the reader's settings and on Spark's version, so it would refuse right views.

**Left.** A view that an earlier release or another program saved has none of these notes. Saving it again with the connector adds them.

**Test.** `NamesTest`. Spark's `KnownIssuesTest` has the view of another program.
