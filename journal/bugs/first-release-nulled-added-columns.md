# Writers of 0.1.0 nulled the columns that were added beside them

**Found by** an independent reading of what the documents admitted, by a model.

**Showed.** A table that 0.1.0 could use gained a column, and a new writer filled it. An upsert by 0.1.0 that left the column out stored null there. A committer of 0.1.0 also lacks a rule on reused names.

**Cause.** Only the upgrade steps kept those processes away.

**Fix.** A table with a key takes up a feature for writers when it gains a field or reuses a name, so 0.1.0 refuses to write to it. If an earlier release changed the columns, the next write of rows takes it up.

**Since.** [One upgrade of the whole lake](../upgrade.md) has replaced that fix and its tests.

**Cost.** 0.1.0 can then only read that table, even if it was made with `compatible-with=0.1`, and its relays and maintainers cannot serve it.

**Limit.** In a table whose columns never changed, an upsert by 0.1.0 nulls what it leaves out, as that release documents.
