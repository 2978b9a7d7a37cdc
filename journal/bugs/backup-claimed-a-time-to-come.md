# A backup claimed a time that was yet to come

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** With the copier's clock ten minutes fast, two reads of the backup at one time gave different rows.

**Cause.** A run took its time before any reply had told it the store's, and no later round could lower that.

**Fix.** A copier that is over two seconds ahead of either store goes by the store's clock. It drops an earlier round's time if that is still in the future.

**Test.** `a_copier_whose_clock_is_fast_claims_no_time_to_come`.

**Cost.** A copier reads the clock of the backup's store before its first round.
