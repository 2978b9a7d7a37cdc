# History could not tell users with long names apart

**Found by** an independent test of grants and lent keys, run by a model.

**Showed.** Two service accounts whose names shared their first 64 bytes were one user in history.

**Cause.** An author's name was cut at 64 bytes, and a grant takes 255.

**Fix.** It is cut at 255.

**Test.** `test_history_tells_users_with_long_names_apart`.
