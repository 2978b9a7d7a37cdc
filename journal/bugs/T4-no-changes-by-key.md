# The check never read or deleted by key, and excused too much

**Showed.** It called no `get`, `apply`, `since` or delete by key, let a lone upsert be refused, and took any `NotFoundError` of an import for a lagging listing.

**Cause.** It was older than changes by key.

**Fix.** `--changers` make those calls, and the model knows their claims. A lone change by key that is refused is a violation in every run. An import is excused only if its own listing, as the gate saw it, lacked the file.

**Test.** The doctored records under `conflicts` in `test_lake_checkers.py`, and `make check-edges`, which [fails on a build with D8](../reviews/promises.md).

**Cost.** None. The changers are not in the short runs.
