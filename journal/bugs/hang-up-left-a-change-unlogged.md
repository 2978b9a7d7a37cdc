# A client that hung up left its change out of the audit log

**Found by** an independent test of grants and lent keys, run by a model.

**Showed.** A create or a rename was saved, and no line named its table. A creator never got its grant.

**Cause.** The handler ran within the connection's future, which is dropped when the client goes.

**Fix.** A change is read whole, and then runs on its own task. At most 4,096 run at once, and a server that stops waits 10 s for them.

**Test.** `test_a_change_is_named_before_it_begins_and_ends_though_its_client_hangs_up`.

**Cost.** A commit whose client has given up is still tried to its end.
