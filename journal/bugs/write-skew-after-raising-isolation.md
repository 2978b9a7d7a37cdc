# Write skew was saved in a table that had become serializable

- **Found by** an independent test of long-lived writers, run by a model.
- **How it showed.** A transaction that read before the setting committed after it, unchecked.
- **Cause.** It went by the isolation of the version that it read.
- **Fix.** The premise says that its reads are unchecked. The writer itself checks a table that it only read, just before it commits. See [premises](../premises.md).
- **Test.** `python/tests/api/test_stale_definitions.py`.
- **Cost.** One read of the definition for each table that is only read.
