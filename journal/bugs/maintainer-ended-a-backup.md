# The maintainer that `status` advised ended a backup

**Found by** a trial of the product as a new user, run by a model.

**Showed.** `status` on a backup advised `ledgerline maintain`, which took it over with no warning. Every later backup was refused.

**Cause.** Any write takes a backup over, and the maintainer did not ask.

**Fix.** `maintain` refuses a backup without `--take-over`.

**Test.** `test_a_maintainer_takes_a_backup_over_only_if_told_to`.

**Cost.** One get as it starts.

**Left.** `status` still gives that advice, and does not say that the lake is a backup.
