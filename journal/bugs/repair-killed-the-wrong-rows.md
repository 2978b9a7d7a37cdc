# `repair` deleted the wrong rows

**Found by** an independent review of the design, run by a model.

**Showed.** A transaction that had yielded lost its verdict, and an append took the row ids that its part had counted on. Repair committed the part anew, which deleted rows of that append.

**Cause.** A change that kills its own rows needs a basis that reads everything. Only its writers knew that, and repair gave it none.

**Fix.** The committer now refuses such a change with any other basis. Repair gives it the right one, and if that conflicts, the part must be given up.

**Test.** `test_a_part_that_kills_its_own_rows_is_not_put_over_anothers`.

**Cost.** None.
