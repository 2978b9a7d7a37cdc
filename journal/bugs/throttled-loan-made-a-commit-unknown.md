# One throttled loan made a saved commit unknown

**Found by** an independent test of the code against the clouds' and issuers' documents, run by a model.

**Showed.** After one `Throttling` from STS, PyIceberg's append raised `CommitStateUnknownException`, though it was saved.

**Cause.** The answer to a commit borrowed keys, which the protocol does not give it, and no loan was tried again.

**Fix.** A commit is answered without keys, and so is a saved create if none can be had. A loan is tried four times within about a second.

**Test.** `test_a_throttled_token_service_leaves_no_saved_change_in_doubt`.
