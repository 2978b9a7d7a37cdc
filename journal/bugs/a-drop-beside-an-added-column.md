# A subscriber missed a drop of a column that came with a new column

**Found by** an independent test of the core, run by a model.

**Showed.** After `ALTER TABLE p DROP COLUMN kg, ADD COLUMN z INT` and a restore, it counted the old values twice.

**Cause.** It knew a drop by the number of fields.

**Fix.** It compares their ids.

**Test.** `test_a_drop_is_told_of_though_its_statement_adds_a_column`.

**Cost.** None.
