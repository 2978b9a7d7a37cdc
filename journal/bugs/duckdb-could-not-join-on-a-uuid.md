# DuckDB could not join two relations on a UUID

**Found by** an independent test of the clients, run by a model.

**Showed.** A join of `to_duckdb()` relations failed with "Unimplemented type".

**Cause.** DuckDB made a filter of the join's keys, and cannot pass one of UUIDs to Arrow.

**Fix.** `to_duckdb` has DuckDB apply filters on UUIDs itself, as it does those on floats.

**Test.** `test_duckdb_joins_relations_on_a_uuid`.
