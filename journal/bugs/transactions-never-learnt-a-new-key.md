# An open handle's transactions never learnt of a new key

**Found by** an independent test of the core, run by a model.

**Showed.** After a replace gave a table a key, every upsert in a transaction on an open handle failed, saying that the table had none.

**Cause.** Only a lone write read the definition again when its rows did not fit the key that it knew.

**Fix.** A transaction's writes by key do the same.

**Test.** `test_an_open_handles_transactions_learn_of_a_new_key`.

**Cost.** One read of the definition when a write by key fails.
