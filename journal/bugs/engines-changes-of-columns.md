# Ordinary changes of columns by an engine were refused

**Showed.** Each of these failed, and changed nothing:
dropping a column that had just been added, or giving one its last name back; any change to a member of a struct within a list or a map; and adding a column and a struct's member in one commit.

**Cause.** An engine does not send a schema that its load already has, but only its id, which the catalog took for `REPLACE TABLE`.
The comparison of two schemas did not look into lists and maps. And it numbered new fields struct by struct, where the engine numbers them as they are asked for.

**Fix.** An earlier schema's id stands for that schema, if the request also requires the current one. It is then judged like any other, so no dropped column comes back.
Lists and maps are looked into, and new fields are added last, in the order of their ids.

DuckDB requires nothing when it names an earlier schema, so its request could drop a column that someone has added meanwhile. That stays [refused](../../spec/catalog.md#what-is-refused).
So does a swap of two names in one commit, which is no longer answered as if it had lost a race.

**Test.** In `test_iceberg_write.py`: `test_a_change_of_columns_can_be_undone`, `test_an_earlier_schema_brings_back_no_dropped_column_and_replaces_no_table`,
`test_members_change_within_lists_and_maps` and `test_one_commit_adds_columns_at_several_depths`. Spark adds and drops a column in `test_spark.py`.

**Cost.** None.
