# Two empty nodes stopped a healthy store

**Found by** an independent test of our store, run by a model.

**Showed.** Two added nodes were started with the previous release, were refused, and were upgraded. Every real node then answered 503.

**Cause.** Any used folder without an identity file was taken for one of a store that an earlier release had founded.

**Fix.** It is so only if its map has a move, or one of its replicas has a committed entry. Otherwise the node joins like a new one.

**Test.** `an_empty_folder_that_an_earlier_release_has_used_joins_the_store` in `testing/store/tests/cluster/founders.rs`.

**Cost.** The first start after an upgrade may open the logs twice.
