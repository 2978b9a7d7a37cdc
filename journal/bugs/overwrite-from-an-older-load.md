# An engine's overwrite from a cache or another load undid saved writes

**Found by** an independent test of the catalog with real engines, run by a model.

**Showed.** Spark ran `CACHE TABLE t`, another writer saved an upsert, and `INSERT OVERWRITE t SELECT ... FROM t` put the old rows back. So did a checkpoint, a replace, Spark with its catalog's cache on, and Polars' `scan_iceberg` into `sink_iceberg`. If Polars' scan was the later load, an append between the two was doubled instead.

**Cause.** A write was dated by the load that it wrote by. Its rows came from another, and PyIceberg's loads were not noted at all.

**Fix.** A write answers for [every load of its client's](../rows-from-an-older-load.md), unless it shows a scan of its own.

**Test.** `test_iceberg_sources.py` and `test_spark_copies.py`.

**Cost.** A client that has read a table is refused an overwrite of what others have changed since, until it starts afresh. Each load by PyIceberg reads a note, and writes it if the version is new.

**Left.** A client's threads are one writer, and a statement of Spark's that reads both its table and a copy counts as fresh.
