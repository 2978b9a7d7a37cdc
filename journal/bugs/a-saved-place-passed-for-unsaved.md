# A saved place, name or unpin passed for unsaved

**Found by** an independent test of the core, run by a model.

**Showed.** If its credentials ended just after its segment was put, `done`, `subscribe`, `unsubscribe` or `unpin` raised `InvalidInputError`. After Ctrl-C the first three had no `commit_id`. Both mean that nothing was saved.

**Cause.** They used the call for upkeep, which may land after any error, and took only an outage for a doubt.

**Fix.** They end as a commit does: a record that has left is withdrawn, and if that fails the error is `IndeterminateError`. An interrupted one says that it is unfinished. They get no id to resolve, since the log would then have to remember a client for every `done`.

**Test.** `test_a_saved_call_whose_credentials_end_does_not_pass_for_unsaved` and `test_a_saved_call_that_is_interrupted_does_not_pass_for_unsaved`.

**Cost.** None.
