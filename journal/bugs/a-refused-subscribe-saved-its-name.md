# A refused subscribe saved its name

**Found by** an independent test of the core, run by a model.

**Showed.** After a misspelt column, the corrected call with `after=0` skipped the history, since `after` counts only the first time.

**Cause.** The name was saved by one call, and the columns were checked by a second.

**Fix.** `subscribe_to` takes the columns, and checks them first. The second call is gone, so no front can get the order wrong.

**Test.** `test_a_refused_subscribe_saves_no_name`.

**Cost.** Rust programs call `subscribe_to` in place of `select`.
