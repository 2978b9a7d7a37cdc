# A replacement joined a stray node, and the store stopped

**Found by** an independent test of our store, run by a model.

**Showed.** A forgotten node of an earlier store was the first to call an empty replacement. The two then counted as a rival store, and all nodes answered 503.

**Cause.** A node settled on the first settled identity that it heard.

**Fix.** It exchanges nothing with a store until [enough nodes vouch for it](../store-identity.md#joining).

**Test.** `a_replacement_does_not_join_a_stray_node_that_calls_it_first` in `testing/store/tests/cluster/founders.rs`.

**Cost.** An added node that reaches only one of several founders joins 5 s later.
