# An older release lost its check of a view

**Found by** an independent test of views beside the real build of 0.4.0, run by a model. It was never released.

**Showed.** A view's subquery named a column of the outer query, and the inner table then gained that name. 0.4.0 refused the view if it had saved it, but gave no rows and no error if the new release had.

**Cause.** [The new property](../binding-views.md) took the place of `sql.bare-columns`, which is the only one that 0.4.0 knows.

**Fix.** A view is saved with both.

**Test.** `test_a_view_has_the_property_that_the_last_release_checks`. Its value is the one that 0.4.0 writes.

**Cost.** Saving a view plans each table of its subqueries once more, as 0.4.0 did.
