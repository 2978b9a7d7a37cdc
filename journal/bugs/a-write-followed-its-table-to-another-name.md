# A statement followed its table to another name

**Found by** an independent test of the core, run by a model.

**Showed.** `DELETE FROM staging` was redone on a row that came after `staging` had been renamed to `live`. `CREATE OR REPLACE TABLE report` emptied the table that had just been renamed to `archive`.

**Cause.** Both went by versions, and a rename makes none.

**Fix.** A replace, a view that is saved again, and a statement of SQL that has made a pass all send the name as a condition of their commit. A statement that starts again looks the name up.

**Test.** The tests of `api/test_starting_again.py` whose table or view has lost its name.

**Cost.** Such a race ends in `ConflictError`.
