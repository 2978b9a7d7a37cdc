# A transaction deleted a row that its earlier write had passed over

**Showed.** A transaction read `orders`, an order and its line were saved, and it read `lines`. It then copied the join of the two to an archive, and ran `DELETE FROM lines`.
The new line was deleted and never copied, which no snapshot gives. And `DELETE ... WHERE id NOT IN (SELECT id FROM orders) AND random() < 0.5` could delete that line, though it was never an orphan.

**Cause.** Both came with the trials of [D7](D7-write-from-two-moments.md). The copy went by the earlier snapshot, and the delete by what had been read.
And once two trials agreed, the statement ran again, on what had been read, with nothing to hold it to the same effect. It had its own `now()` too.

**Fix.** The write's rows are hashed as they go by, and it ends in a conflict unless they are those of the trials. It shares their `now()`.
If it went by the earlier snapshot, the transaction is refused at its commit if it has gone on to take away any row that came after that snapshot. After a restore in between, that is any row.

**Test.** `test_one_snapshot.py`: `test_a_row_that_a_write_passed_over_is_not_taken_away_by_the_next`, `test_nor_is_one_that_a_restore_brought_back`, `test_trials_that_agree_by_chance_let_no_valid_row_be_deleted`.

**Cost.** Such a transaction gets `ConflictError`, even where the row was of no concern to the earlier write. Such a write reads the commits between the two versions.
