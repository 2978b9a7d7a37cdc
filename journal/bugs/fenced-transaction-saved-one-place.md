# A fenced transaction with no writes saved one of its two places

**Found by** an independent test of pipelines, run by a model.

**Showed.** It raised `FencedError`, which says that nothing is saved, after it had moved the other place.

**Cause.** With no writes, places were saved in turn.

**Fix.** Places that all have outputs move in one commit. A record belongs to no transaction, so any others are all checked first, and a failure after the first save is an `IndeterminateError`.

**Test.** `a_fenced_transaction_with_no_writes_saves_none_of_its_places`, and the two after it.

**Cost.** Up to three more reads of a head for each place of such a transaction.
