# A pickled lake wrote to another store

**Found by** an independent test of forked and pickled handles, run by a model.

**Showed.** A `Lake` was sent to a pool's worker, or deep-copied, after `AWS_ENDPOINT_URL` had changed. Its appends went to the other store's table of the same name.

**Cause.** A pickle held the address and the options, and nothing about the variables.

**Fix.** It holds a digest of the endpoints or the account, and the ids of up to eight tables that the handle has opened. If the digest differs at the first use, the lake there must have one of those tables, or the call is refused. A lake itself has no id to compare.

**Test.** `python/tests/storage/test_forked_handles.py`.

**Cost.** A `Lake` that has opened no table is refused by a worker that names the same store otherwise. A copy of the lake at the same address in another store has the same ids, and passed for it. Now any other endpoint is refused, since [what cannot be proved needs the user's word](../no-proof-no-trust.md).
