# Polars never matched a UUID in a bare `Scan`

**Found by** an independent test of what the documents admitted, run by a model.

**Showed.** `pl.DataFrame(scan).filter(pl.col("id") == text)` found no row.

**Cause.** Polars reads the Arrow stream, and takes a UUID for its bytes. It requests no schema.

**Fix.** If the stream's caller is Polars, it gets what `to_polars` gives.

**Test.** `test_polars_finds_a_uuid_in_a_bare_scan`.

**Cost.** Polars gets such a result all at once.
