# A transaction that yielded overwrote half of a later write

**Found by** a model's reading of the code.

**Showed.** It yielded a key of `b` to one transaction. A second changed that key and one of `c`. The job was saved over the second's row in `c`, and under its row in `b`.

**Cause.** In tables that it had not read, it yielded only to transactions that met it where it had. Nor did anything refuse it for a write of a yielded key that came after its last pass.

**Fix.** Each pass goes through those tables' commits in the order of their times, and whatever changes a yielded key is yielded to as well. A table in which it has yielded refuses it for any change of rows since the pass, so that another pass is made.

**Test.** `test_a_yield_comes_before_what_followed_the_transaction_that_it_yields_to`, the one after it, and `a_yield_takes_no_half_of_a_write_that_comes_after_its_last_pass`.

**Cost.** A transaction that writes several tables takes the lock of each busy one in which it has yielded, and holds the unread tables' commits since its first rival in memory. Other jobs cannot yield to its changes there, and conflict instead.
