# Spark's overwrite of a range put a key in two rows

**Found by** an independent test of engines, run by a model.

**Showed.** A racing upsert wrote the same key outside the range.

**Cause.** The overwrite claimed no keys.

**Fix.** It claims those that it writes.

**Test.** Spark's `InputsTest`.

**Cost.** It uploads 8 bytes for each row.
