# `repair` brought back part of a lost commit

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** Over a gap, it restored a transaction's large file without its small one, or one table's part without the other's, and exited with 0. A replay doubled the restored rows, and `resolve` said that they were not saved.

**Cause.** It made a new append of the files that a later checkpoint listed. A checkpoint does not say which commit, request or batch a file came from.

**Fix.** It restores no such files. It compares the later checkpoint with a replay that lacks the lost segments, and checks that each writer's sequence has no hole. It refuses until the user gives up the difference.

**Test.** `test_no_part_of_a_lost_transaction_comes_back_alone`, `test_rows_sequence_and_outcome_of_a_lost_batch_agree`, and others in `test_gaps.py`.

**Cost.** The user must copy those rows out, or put the segment back.
