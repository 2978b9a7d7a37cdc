# PyIceberg's `inspect.entries()` raised

**Showed.** A `TypeError`, on every table with a file.

**Cause.** A manifest may leave out the sizes of columns, and ours did. PyIceberg takes them for granted there.

**Fix.** Each entry has an empty map of them.

**Test.** `test_pyiceberg_lists_the_entries_of_manifests`.

**Cost.** Two bytes for each entry, before compression.
