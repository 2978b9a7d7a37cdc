# A conflict was tried again until the timeout

**Found by** an independent test of the core, run by a model.

**Showed.** A transaction had two tables that were opened by one name, before and after a rename. A conflict in one ended in `UnavailableError`.

**Cause.** It was taken for a refusal of the other's partial upsert, which read its values again each time.

**Fix.** A refusal is answered only if every table of that name could answer it.

**Test.** `test_a_conflict_is_not_taken_for_that_of_a_namesake`.

**Cost.** The partial upsert of such a transaction is not read again, and can conflict.
