# A subscriber never saw values go when a new column took their name

**Found by** an independent test of subscribers, run by a model.

**Showed.** After `DROP COLUMN kg, ADD COLUMN kg` and an append of 5 kg, a sum had 25 kg for 5. A restore of the old column likewise left the new one's values in it.

**Cause.** Changes go by the ids of fields, and a subscriber sees only names. No batch lacked the column.

**Fix.** For a subscriber with old rows, the commit that gives a dropped field's name to one that can hold its values makes a batch, in which old rows show those values under that name. A job that was planned for its columns, as Flink's are, goes by ids and gets no such rows.

**Left.** A rename of a column that the subscriber already knows to the dropped one's name makes no batch. The next one lacks the old name of the renamed column.

A subscriber without old rows is not told. That was tried, and a stage that copies an append-only table then copied each old row twice more.

Nor is one told if the dropped column was renamed since its last batch, since the values would leave a sum that never had them. Until its first batch, a named subscription takes every rename for such a one. Both cases have tests that are expected to fail.

**Test.** `python/tests/api/test_subscribe_columns.py`.

**Cost.** Such a batch reads the column, and has each row with a value twice. It raises `ExpiredError` if the version before the drop has expired, with no batch since.
