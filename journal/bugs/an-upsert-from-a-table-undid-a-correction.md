# An upsert from a table undid half of a later transaction

**Found by** an independent test of the core, run by a model.

**Showed.** `INSERT OR REPLACE INTO people SELECT * FROM staging` had read its source when a transaction corrected one key in both tables. The statement was saved, and `people` had the old row for good.

**Cause.** It was a blind upsert, whatever its rows had come from.

**Fix.** Its first start is refused if one of its keys has changed since before it read its sources. Its second is blind, but reads the same sources serializably. To try only the first way again would lose to any stream of the same keys, and to use only the second would lose to any busy source.

**Test.** `sql/test_races.py`, where `upsert from s` meets `correct both at once`, and `test_an_upsert_from_a_quiet_table_lands_though_its_keys_keep_changing`.

**Cost.** It reads its table's version first. It is refused if both its keys and a source change. Its first start has `since`, so nothing can yield to it. Its second is a transaction, which writes to its sources' logs.
