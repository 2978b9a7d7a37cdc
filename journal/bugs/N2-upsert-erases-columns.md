# An upsert erased the columns that it left out

**Showed.** `upsert({"id": [1], "kg": [4]})` made the row's `depot` null. So did `apply` and `INSERT OR REPLACE`. After `add_column`, every older stream wiped the new column.

**Cause.** Rows were fitted to the table as for an append, and then replaced the old ones whole.

**Fix.** The committer saves an upsert unread only if what it leaves out has never held a value. Otherwise its writer copies the old values, and does so again if they change before its commit.
`missing="null"` asks for whole rows. [The design](../partial-upserts.md) has the options.

**Test.** `left_out.rs` in the format's rule tests and in the tests of tables, `python/tests/api/test_left_out.py`, and the black-box check with `--changers`.

**Cost.** None in requests for whole rows, or if the columns left out are empty. Otherwise the upsert reads the head, its own files and the old rows, and uploads twice.
