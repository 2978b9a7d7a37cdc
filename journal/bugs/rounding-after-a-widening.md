# An open writer rounded to a type that had been widened

- **Found by** an independent test of long-lived writers, run by a model.
- **How it showed.** 19.99 was stored in a `float64` column as 19.989999771118164.
- **Cause.** The writer went by `float32`, and the log took any file from before a widening.
- **Fix.** The premise lists the fields for which numbers were rounded. See [premises](../premises.md).
- **Test.** `python/tests/api/test_stale_definitions.py` and `crates/ledgerline/tests/tables/stale_writers.rs`.
- **Cost.** A column that is converted to `float32` is converted twice more, to compare.
