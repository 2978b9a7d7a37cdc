# A null under a reused name erased the renamed column

- **Found by** an independent test of long-lived writers, run by a model.
- **How it showed.** After `note` was renamed and added again, an open writer's upsert of a null `note` erased the old column.
- **Cause.** The log excused a stale file that had no values under the name, but an upsert's null is a write.
- **Fix.** Such an upsert must copy the old values, which it does by the present names. See [premises](../premises.md).
- **Test.** `python/tests/api/test_stale_definitions.py` and `crates/ledgerline/tests/tables/stale_writers.rs`.
- **Cost.** One refusal and one read for each writer, after a name is reused.
