# After a mistyped pin, DuckDB 1.5's next commit was refused as a rename

**Found by** a review of the catalog's guards for DuckDB with real engines, run by a model.

**Showed.** A query of a pin that did not exist failed, as it should. The connection's next `INSERT` was then refused, and told to rename in a transaction of its own.

**Cause.** Two guards met in the wrong order. One noted the 404 as a miss, and [a miss with no question after it](duckdb-saved-rows-before-a-rename.md) means a rename. The other then [made it a 400](duckdb-read-a-frame-for-a-pin.md), after which DuckDB asks nothing.

**Fix.** The miss is noted from the answer that DuckDB gets.

**Test.** `test_a_missing_pin_is_not_taken_for_a_rename`.

**Cost.** None.
