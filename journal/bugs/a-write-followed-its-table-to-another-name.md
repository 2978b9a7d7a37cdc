# A statement followed its table to another name

**Found by** an independent test of the core, run by a model.

**Showed.** `DELETE FROM staging` was redone on a row that came after `staging` had been renamed to `live`. `CREATE OR REPLACE TABLE report` emptied the table that had just been renamed to `archive`.

**Cause.** Both went by versions, and a rename makes none.

**Fix.** A replace, and a view that is saved again, send the name as a condition of their commit. A statement of SQL stays ahead once its table has another name, and starts again only on a version from before that. To send its name too was tried first, but refused two tested races that had ended rightly.

**Test.** The tests of `api/test_starting_again.py` whose table or view has lost its name.

**Cost.** A rename refuses a replace that is under way.
