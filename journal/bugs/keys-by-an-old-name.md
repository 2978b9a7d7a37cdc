# A delete took its keys from the key's old name

- **Found by** an independent test of long-lived writers, run by a model.
- **How it showed.** After `id` became `trip`, an open writer's delete of `{id: 1, trip: 3}` deleted trip 1.
- **Cause.** Other columns were passed over, so nothing made the writer look again.
- **Fix.** The premise lists the names that were passed over, and the delete is made again if the key has one. See [premises](../premises.md).
- **Test.** `python/tests/api/test_stale_definitions.py` and `crates/ledgerline/tests/tables/stale_writers.rs`.
- **Cost.** One refusal for each such writer.
