# A worker that only staged never recovered from a reused name

- **Found by** an independent test of long-lived writers, run by a model.
- **How it showed.** Every commit of its rows was refused.
- **Cause.** Only the committing handle learnt from the refusal.
- **Fix.** `stage` reads the definition. See [premises](../premises.md).
- **Test.** `python/tests/api/test_stale_definitions.py`.
- **Cost.** A warm `stage` went from one request to six with no relay.
