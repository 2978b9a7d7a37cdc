# PyIceberg misread imported 96-bit times, and its rewrite stored the misreading

**Showed.** 9999-12-31 became a day in 1816.

**Cause.** Engines were shown an imported file as it was, though Iceberg has no such type.

**Fix.** They are shown [a copy](D2-timestamps-read-as-1970.md). A rewrite that removes a copy kills the rows of its file.

**Test.** `python/tests/test_iceberg_forms.py`: the table `hive`.

**Cost.** Such files are copied once, when an engine first loads their table.
