# `adopt` and `import` took sources whose parts disagreed

**Found by** an independent test of adoptions and imports, run by a model.

**Showed.** A column's default in Spark became null. An older Iceberg metadata file took a table backwards. The folders `bay=7` and `bay=007` became one value. A list of files had one that Databricks had removed. `merge_schema` made two columns of `Amount` and `amount`.

**Cause.** Each check looked at one file or at one kind of source. Nothing recorded which metadata file was followed, and a list's markers came from a listing that was not tested.

**Fix.** Each is refused. The order of metadata files is kept in a property, which older releases carry along unchanged.

**Test.** `python/tests/adopt/test_catching_up.py`.

**Cost.** A list of Databricks' files takes a put, a listing and a delete more.
