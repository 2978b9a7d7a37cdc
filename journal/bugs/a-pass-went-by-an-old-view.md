# A statement judged new rows by the old text of a view

**Found by** an independent test of statements, views and replaces, run by a model.

**Showed.** A `DELETE ... WHERE depot NOT IN (SELECT name FROM served)` was under way. Another client widened the view `served`, and then added a row that it took in. The delete took that row.

**Cause.** Views were checked once, at the statement's start. A pass looked only at the tables among its sources.

**Fix.** Each view counts as a source, by its name, id and version. Once one has changed, the statement stays ahead or is refused.

**Test.** `sql/test_races.py`, with the rivals that widen, narrow or drop a view.

**Cost.** A pass looks at each view, beside its look at the tables. A view that is saved again with the same text counts as changed.
