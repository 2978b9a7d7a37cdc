# A statement with a match under an `OR` was refused beside streams

**Found by** an independent test of statements, run by a model.

**Showed.** Beside streams into both tables, `UPDATE t ... WHERE id IN (SELECT id FROM s) OR v < 0` got `ConflictError` about half the time. With the plain `IN` it was always saved.

**Cause.** The planner makes such a subquery a join that marks the matches, as it does for `NOT IN`. Every such join counted as [a test for absence](a-pass-went-by-an-old-source.md).

**Fix.** It does not count if its mark only lets rows through a filter, under `AND` and `OR`.

**Test.** `test_a_match_beside_another_condition_is_not_refused`, and `test_an_orphan_beside_another_condition_is_no_match` for the other forms.
