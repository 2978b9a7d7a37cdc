# A view gave other rows when a table lost or gained a column

**Found by** an independent test of statements, views and replaces, run by a model.

**Showed.** A qualified name in a subquery passed to an outer table of the same alias. A natural join went on with fewer columns. A name in `GROUP BY` passed to an alias. A `*` over `VERSION AS OF` took another table's order of columns.

**Cause.** A view is text, and each earlier fix had noted one more kind of name.

**Fix.** [One rule](../binding-views.md) compares the plans that the text has with the old columns and the new. A `*` over a numbered version is held as any other is.

**Test.** `sql/test_views_over_time.py`.

**Cost.** A view whose tables have lost or gained a column that it may name is planned twice more at each read. One that 0.4.0 saved keeps only that release's checks until it is saved again.
