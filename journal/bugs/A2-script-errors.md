# A script raises "nothing was saved" after saving a statement

**Showed.** A conflict in a second statement raised `ConflictError`, so the usual loop applied the first twice. `resolve` spoke for one statement of several.

**Cause.** Only `Unavailable` was turned into `Indeterminate`.

**Fix.** Once a statement is saved, every error is `Indeterminate`, with its cause in the message: a later statement's, a last query's when it is fetched, and the command's when it cannot print.
So is an unknown outcome with writes still to come. In a transaction's own `sql` nothing is saved yet, so errors keep their kind.

**Test.** `python/tests/test_scripts.py`.

**Cost.** A caller can no longer tell such errors apart by type.
