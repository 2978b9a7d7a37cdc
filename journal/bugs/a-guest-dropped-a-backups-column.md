# A backup through a new endpoint dropped a column, and refused a new namespace

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** PyIceberg dropped a column and appended in one commit, and a guest copied that, though it refuses the drop alone. It refused `CREATE SCHEMA` and `CREATE VIEW`, which take nothing away.

**Cause.** `only_adds` went by a change's operation and not by its definition. It did not list new namespaces, nor the features that a lake takes up with its first view.

**Fix.** An append's definition must keep every name and setting. A new namespace and a new feature count as additions.

**Test.** `storage/test_backup_guests.py`.

**Cost.** None.
