# A table's list of named writers had no bound

**Found by** a review of the design, run by a model.

**Showed.** Every name that had ever written was in every checkpoint.

**Cause.** No name can be forgotten, or its replay would be saved twice, and none was refused.

**Fix.** The committer refuses a new name once a table has 65,536. The refusal is of a kind that earlier releases read. A table that has more keeps them all.

**Test.** `a_table_that_is_full_of_writers_refuses_new_names_and_forgets_none`.

**Cost.** A program that makes up a name for each batch is stopped at that count. A committer of an earlier release enforces no limit.
