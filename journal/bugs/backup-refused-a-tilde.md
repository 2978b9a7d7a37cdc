# `Lake.backup` refused a path that began with `~`

**Found by** a reading of the code, by a model.

**Showed.** `lake.backup("~/vault")` raised `InvalidInputError`, though `open` takes that path.

**Cause.** Only `open` expanded it.

**Fix.** Both do.

**Test.** `test_a_tilde_is_the_home_folder_for_a_backup_too` in `python/tests/storage/test_backup_safety.py`.

**Cost.** None.
