# A racing upsert erased the value that came with a new column

**Showed.** In the black-box check, an upsert with `merge_schema` added a column and gave a key a value in it. A racing upsert of that key left the column out, and made it null. No release has this.

**Cause.** An upsert that copies old values is not refused for one that kept all the same columns. Each counts every column that it has not seen as kept. The first upsert counted from the saved definition, and so claimed to keep the column that it was adding.

**Fix.** It counts from the definition that its own commit saves. The second upsert is then refused, and copies the values again.

**Test.** `a_racing_upsert_keeps_the_value_that_came_with_a_new_column`, and `check-subscribers`.
