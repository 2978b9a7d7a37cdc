# Hadoop's unfinished copies were imported

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** `adopt` and `import` took `a.parquet._COPYING_` beside `a.parquet`, and so doubled its rows.

**Cause.** The rule for hidden names had Spark's two prefixes, and lacked its suffix.

**Fix.** Such a name is left out, and the report lists it.

**Test.** `adopt/test_leftovers.py`.

**Cost.** None.
