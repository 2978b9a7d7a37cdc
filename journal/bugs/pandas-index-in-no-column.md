# The index of ids in a pandas file was stored as nulls

**Found by** an independent test of moving data in, run by a model.

**Showed.** After `set_index("id")` on consecutive ids, `ledgerline append` of the frame's file stored null ids and exited with 0. `create --from`, `import` and `adopt` made a table with no `id`.

**Cause.** pandas saves an index of evenly spaced numbers only in the file's metadata, which nothing read.

**Fix.** The command makes the column as it reads such a file. A file that would stay in place is refused. So are Arrow rows in memory with that metadata, since they may have been sorted, unless they go to a table that has no such column and gains none.

**Test.** `python/tests/cli/test_pandas_index.py`.

**Cost.** None in requests.
