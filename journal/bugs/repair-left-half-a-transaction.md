# `repair` let a lake go on with half of a transaction

**Found by** an independent test of what the documents admitted, run by a model.

**Showed.** A table lost its part of a transaction. `repair` said so, but had already opened the log again, so readers saw the other half.

**Cause.** Repair changed the lake before it knew whether it could make it whole. It also asked a table's state whether it had had a part, and a state takes a client's later request for proof of that.

**Fix.** A repair is rehearsed in memory, and changes nothing until the user names each torn transaction with `--give-up`. It goes by the logs' records.

**Test.** `test_a_torn_transaction_is_refused_until_it_is_named`, and `a_repair_of_any_lost_tail_leaves_all_whole_but_what_is_given_up`.

**Cost.** A repair that has work to do reads everything twice.
