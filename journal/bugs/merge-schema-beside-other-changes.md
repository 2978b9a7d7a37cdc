# A write with merge_schema lost a null or a value in a race

- **Found by** an independent test of long-lived writers, run by a model.
- **How it showed.** An untyped null kept another writer's value in a new column, and values for a column that was dropped meanwhile were in no version.
- **Cause.** A write that added no column was judged as a plain one.
- **Fix.** The premise lists the fields that it gives, and the untyped columns that it leaves out. See [premises](../premises.md).
- **Test.** `python/tests/api/test_stale_definitions.py`.
- **Cost.** A transaction is refused in these races, and a lone write is made again.
