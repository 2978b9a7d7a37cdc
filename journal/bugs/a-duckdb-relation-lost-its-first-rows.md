# A write from a DuckDB relation lacked its first rows

**Found by** an independent test of the clients, run by a model.

**Showed.** After `relation.fetchone()`, `append(relation)` saved 2,952 of 5,000 rows.

**Cause.** A relation's Arrow stream goes on from its open result, of which DuckDB had fetched a chunk.

**Fix.** The stream is taken from a new alias of the relation, which runs the same query again. A projection was tried first. With `*` it renames twins that should be refused, so it named the columns by their places. But over a join by name DuckDB counts the key twice, and an independent test found later columns stored with their neighbours' values. No release had that fault.

**Test.** `test_a_relation_is_written_whole_after_a_look_at_it` and `test_a_join_by_name_keeps_each_value_in_its_column`.

**Cost.** None. DuckDB still ends a stream with no error if another thread uses its connection meanwhile, and nothing in the stream shows that. A relation over an Arrow reader that has been read gives no rows when it runs again.
