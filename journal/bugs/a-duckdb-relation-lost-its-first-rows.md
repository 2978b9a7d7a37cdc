# A write from a DuckDB relation lacked its first rows

**Found by** an independent test of the clients, run by a model.

**Showed.** After `relation.fetchone()`, `append(relation)` saved 2,952 of 5,000 rows.

**Cause.** A relation's Arrow stream goes on from its open result, of which DuckDB had fetched a chunk.

**Fix.** The stream is taken from a new projection of the relation, which runs the query again. It names the columns by their places, since `*` would rename twins that should be refused.

**Test.** `test_a_relation_is_written_whole_after_a_look_at_it`.

**Cost.** None. DuckDB still ends a stream with no error if another thread uses its connection meanwhile, and nothing in the stream shows that.
