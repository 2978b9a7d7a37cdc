# An extension for Spark

Spark tells a catalog neither which columns it filled with nulls, nor that a cache took the place of a scan.

`ACCEPT_ANY_SCHEMA` would have meant redoing Spark's matching and casts. A search of the cache manager would refuse writes that use no cache, and miss checkpoints. Neither was built.
An extension sees the plan itself, and Spark loads it as a service, so users configure nothing. A write that it has not seen is refused.
