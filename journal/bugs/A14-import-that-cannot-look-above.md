# An import that could not list above its folder revived another table's rows

**Showed.** With narrow credentials, the `data/` folder of an Iceberg table was imported: a deleted row was back, and the others were doubled.

**Cause.** A refused listing was taken for an empty one. So was a local `_delta_log` that was a link.

**Fix.** The import is refused, and says what it could not list. Local folders above are read through their links.

**Test.** `test_an_import_that_may_not_look_above_its_folder_is_refused`, and `test_an_import_sees_a_tables_log_through_a_link`.

**Cost.** Narrow credentials can no longer import a plain folder either, unless it lies under the lake's own prefix or they may list the five folders of metadata at each level above.

**Tried.** Judging by the files alone cannot work: those of a Delta table are like any that Spark writes.
