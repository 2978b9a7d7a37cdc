# A handle's backup went to another store

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** After `AWS_ENDPOINT_URL` had changed, `Lake.backup` made a new copy in that store and left the first one stale. Also, a pickled table was refused at another name of its endpoint once eight other tables had come and gone.

**Cause.** The place was opened with the lake's options, but with the present variables. A pickle knew only the last eight tables that were opened.

**Fix.** With no `storage_options`, a place in the same kind of store goes by the variables of the lake's opening, however its scheme is spelt. A table's pickle includes its own id.

**Test.** `test_a_backup_goes_by_the_variables_of_its_lakes_opening`.
