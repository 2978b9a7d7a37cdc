# Write skew was saved in a table that had become serializable

- **Found by** an independent test of long-lived writers, run by a model.
- **How it showed.** A transaction that read before the setting committed after it, unchecked.
- **Cause.** It went by the isolation of the version that it read.
- **Fix.** The premise says that its reads are unchecked. The writer itself checks a table that it only read, just before it commits. See [premises](../premises.md).
- **Test.** `python/tests/api/test_stale_definitions.py`.
- **Cost.** One read of the definition for each table that is only read.
- **Left.** The setting can come between that read and the commit (`a_table_that_becomes_serializable_refuses_an_unchecked_read`, which is expected to fail). Only a part in each table that is read would close that. Every `INSERT ... SELECT` would then be a transaction that holds up its sources' writers, and needs the right to write their logs.
