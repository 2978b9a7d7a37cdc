# A subscription ended normally at a drop that had been undone

**Found by** an independent test of pipelines, run by a model.

**Showed.** It had fetched a drop. The table was brought back, written, dropped and purged. It got `NotFoundError`, and never those rows.

**Cause.** A purged log was taken for proof that the drop had stood.

**Fix.** The lake's history of names says whether that drop was the table's last. If not, or if that is forgotten, the error is `ExpiredError`. A follower that is past a drop gets that too.

**Test.** `a_drop_that_was_undone_is_not_the_end_of_a_table_that_is_purged_later`.

**Cost.** One read of the lake log at the end of a purged table.
