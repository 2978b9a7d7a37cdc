# Polars never matched a UUID with its text

**Found by** an independent test of what the documents admitted, run by a model.

**Showed.** `pl.col("id") == text` found no row, and `!=` found it.

**Cause.** Polars has no type for UUIDs, and compared their 16 bytes with the text.

**Fix.** `to_polars` and `to_lazy_polars` give the text, at any depth. A bare Arrow stream still holds `arrow.uuid`.

**Test.** `test_polars_finds_a_uuid_by_its_text`.

**Cost.** 36 bytes for 16, and a changed type in the frame.
