# A transaction's upsert from a table undid a correction

**Found by** an independent test of [the fix for a lone statement](an-upsert-from-a-table-undid-a-correction.md), run by a model.

**Showed.** `BEGIN; INSERT OR REPLACE INTO people SELECT * FROM staging; COMMIT` was saved after another client had corrected or deleted one key in both tables. `people` had the old row for good. Without `BEGIN` it was refused.

**Cause.** That fix starts the statement again, so it applied only outside a transaction. The sweep of races had no transaction that wrote without reading its table.

**Fix.** The transaction notes each such upsert, and makes the two tries at its commit: first with `since`, and then with its sources' rows as conditions. An earlier statement may have read the source, so `since` goes back to just before the source's first change, if that is earlier.
To have the statement read its table would have been shorter. But then any stream of the same keys would refuse a load from a quiet table.

**Test.** `sql/test_upserts_from_tables.py`, and `transaction that upserts from s` in `sql/test_races.py`.

**Cost.** The statement reads its table's version, and the commit first reads its sources' logs. A second try writes to those logs. It is refused if both a source and one of its keys change, and nothing can yield to its first try. A source that is dropped before the commit counts as changed since its last commit, which can refuse too much. It is untimed.
