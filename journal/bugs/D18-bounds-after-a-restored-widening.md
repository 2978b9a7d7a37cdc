# After a widening was restored, Spark's delete dropped whole files

**Showed.** Engines got bounds of eight bytes for a column of four. Spark read half of each, and took every value for 0.

**Cause.** A load reused manifests whatever had become of the columns.

**Fix.** Manifests are reused only while the columns are the same. Snapshots from before a restore of columns are forgotten, and appends from a widening that was undone are unknown, as their files are wider than the column.

**Test.** `python/tests/test_iceberg_forms.py`: the table `restored`, and `test_appends_from_a_widening_that_was_undone_are_not_misread`.

**Cost.** The first load after a change of columns writes every manifest. An incremental read or a rewrite that crosses a restore of columns fails, and must start again.
