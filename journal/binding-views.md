# Holding a view to what its names meant

**Problem.** A view is stored as text, and is bound anew at each read. Three fixes had each noted one kind of name: stars, lists of names, and bare names in subqueries. Tests then found qualified names, natural joins, and aliases in `GROUP BY` and `ORDER BY`.

| Option | Why not |
|---|---|
| Note each new kind | The planner has more rules than a list will ever have |
| Store the bound plan, or a hash of its columns | Another release of DataFusion plans the same text otherwise, and would refuse every stored view |
| Refuse once a table has lost or gained any column whose name is in the text | It refuses `SELECT a.x FROM a JOIN b USING (id)` when `b` drops its own `x`, and nightly rebuilds do such things |
| Hide new columns behind a subquery, as for stars | It does nothing about lost ones |

**Decision.** The view stores, for each table or view that it names, the names and types of the columns that its text mentions. With `NATURAL` that is all of them. While those are unchanged, the text can only be bound as it was, and nothing more is planned.
Otherwise the same planner plans the text twice over empty tables, with the old columns and with the new. The view is read only if the two optimised plans are equal. The optimiser matters, since it drops the columns that nothing uses.

None of the other options was built, so there are no figures for them.

**Left open.** A view that 0.4.0 saved has no such property, and keeps that release's check of bare names. Its tables' old columns could be read from their history, but only while that is retained, and at a cost to every read.
