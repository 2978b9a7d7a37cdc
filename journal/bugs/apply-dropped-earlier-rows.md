# `apply` dropped a key's earlier partial rows, and revived deleted values

**Found by** an independent test of what the documents admitted, run by a model.

**Showed.** `apply([{id: 1, depot: "rome"}, {id: 1, kg: 1}])` succeeded and never stored the depot. A delete and then a partial row brought the deleted values back. So a stream's result depended on where its batches were cut.

**Cause.** Only a key's last row was written, and what it left out was copied from the table.

**Fix.** `draft/steps.rs` parts a batch into the few steps that have the effect of all its rows in order, and they are one commit. This fix had been made once, and undone to keep the documented rule that the last row wins. The rule was wrong.

**Test.** `test_apply_has_the_effect_of_its_rows_one_by_one`, against a model on 20 seeds. It and two others replace the test that asserted the old rule.

**Cost.** A batch in which a key has several partial rows writes a file for each step. Whole rows cost what they did.
