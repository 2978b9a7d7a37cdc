# A new column's empty lists were saved as nulls

**Found by** a model's audit of the known issues.

**Showed.** Under `merge_schema`, a new column that held only `[]` or `{}` was confirmed as saved, with a warning, and read back as null.

**Cause.** Such values [tell no type](../values-with-no-type.md), so the column was left out.

**Fix.** The write is refused, and the error names the column. The code that carried the warning is gone.

**Test.** `test_a_value_that_would_be_read_as_null_is_refused`.

**Cost.** A load stops at a batch whose new column has only empty lists, until the column is given a type. A batch with one value in it lands as before.
