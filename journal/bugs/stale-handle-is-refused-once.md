# A transaction on an open handle is refused once after a change of columns

**Found by** an independent test of transactions, run by a model.

**Showed.** Another process gives a column's name to a new one. The handle's next transaction gets `ConflictError`, though nothing raced it.

**Cause.** A small write goes by the last definition that its process saw. At the commit, nothing tells whether the change came before that write or after it.

**Open.** To make the write again would put values that were given before the change under another column. The change's date cannot settle it, since that comes from another clock. To read the definition first adds a round trip to every transaction on open handles, which is what opening the table by name does.

**Test.** `test_a_transaction_on_an_open_handle_goes_by_the_present_columns`, which is expected to fail.
