# A frame's UUIDs became text because of another column

**Found by** an independent test of the clients, run by a model.

**Showed.** On a binary key, `DELETE ... WHERE k NOT IN (SELECT k FROM f)` emptied the table if another column of the frame had nested UUIDs. Keys that were given as bytes and then a `UUID` were doubled by an upsert.

**Cause.** pyarrow takes no `UUID` that is nested or that follows another kind of value. If it refused any, all UUIDs of the frame were spelt as text.

**Fix.** Only a column that pyarrow refuses by itself is spelt. One that would then hold that text as bytes is refused.

**Test.** `python/tests/api/test_uuid_values.py`.

**Then.** UUIDs within a frame's lists and structs were still text to SQL, which is wrong beside plain bytes. To pass them as bytes everywhere would have refused the appends to lists of text that work. A refusal was the plan, but SQL proved to handle nested UUIDs of Arrow's type beside bytes, UUIDs and text alike.
So a frame for SQL gets that type back (`_uuids.py`), and only one that has UUIDs and other text in one place is refused.
