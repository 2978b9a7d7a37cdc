# Spark's upsert stored nulls in the columns that it left out

**Found by** an independent test of engines, run by a model.

**Showed.** A frame of some columns, written with `replace`, erased the others.

**Cause.** Spark's analyzer fills them with nulls.

**Fix.** An extension notes those columns, and tasks leave them out of the upload.

**Test.** Spark's `InputsTest`.

**Cost.** Such an upsert reads the old rows.
