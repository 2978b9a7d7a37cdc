# Transactions that overwrote and appended refused an update of another partition

**Found by** an independent test of redone statements, run by a model.

**Showed.** An update of one partition kept losing to transactions that each overwrote another partition and appended to it.

**Cause.** Such a transaction is recorded as a merge, and a pass went by the bounds only of what was recorded as an overwrite.

**Fix.** It goes by those of any merge that removes files. Such a commit cannot also change rows by key, as the format rules that out.

**Test.** `test_constant_overwrites_of_another_partition_do_not_refuse_an_update`. `test_an_update_minds_the_keys_of_a_transaction_that_also_overwrites` guards against the opposite mistake.
