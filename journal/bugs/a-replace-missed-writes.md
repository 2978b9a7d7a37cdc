# A replace wiped out writes that landed while it ran

**Found by** an independent test of statements, views and replaces, run by a model.

**Showed.** `CREATE OR REPLACE TABLE report AS SELECT * FROM inbox` raced a transaction that added a row to both. The replace was saved, and `report` lacked the row.

**Cause.** It took its table's version only after it had read its sources and planned its query.

**Fix.** Its table is in the snapshot of its sources. If there is none, that is known before the sources are read, and a table that is created meanwhile gives a `ConflictError`.

**Test.** `sql/test_races.py`, where `replace from s` meets `append to both at once`.

**Cost.** A write in that window now refuses it. With no table to replace, it tries one snapshot in vain.
