# Rows that were staged for a replace were saved under other columns

**Found by** an independent test of the clients, run by a model.

**Showed.** A Java job staged `(km=5, cents=600)` for a replace, lost to an `ADD COLUMN`, and gave the same shares to a new replace. The table was `(km=600, cents=null)`. `Table.commit` and `commitEdits` took such rows too.

**Cause.** A replace takes the table's next ids without reserving them, and staged rows did not say which unsaved definition they were written by.

**Fix.** They carry a hash of its revision, fields, key and partitions. `create` takes only shares with its own hash, and any other commit takes them only once the table has that definition. To reserve ids would have needed a commit before every replace.

**Test.** `rows_for_a_replace_are_saved_only_under_its_own_columns`.

**Cost.** After a change of columns or settings, the rows must be staged again. After a rival's append they still do.
