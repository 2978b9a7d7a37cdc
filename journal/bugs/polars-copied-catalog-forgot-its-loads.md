# Polars' overwrite through a copied catalog undid saved writes

**Found by** a review of the rule for [older loads](../rows-from-an-older-load.md) with real engines, run by a model.

**Showed.** Polars scanned a table and overwrote it from itself, with one `IcebergCatalogConfig` for both. An upsert between the two was undone.

**Cause.** Polars makes a new catalog object from those properties for each call. They hold the client's id, but the catalog answered each new connection with another, so the sink had none of the scan's loads.

**Fix.** PyIceberg keeps an id that it sends as it connects.

**Test.** `test_catalog_objects_that_polars_makes_from_one_config_are_one_client`.

**Cost.** A catalog object that is made from another's properties does not start afresh.

**Left.** With no `catalog` at all, each call makes an object from the environment, and nothing ties them. The sink then sends just what a job does that overwrites from another source, which is also the way out of every other refusal. `test_polars_overwrite_through_the_default_catalog_undoes_nothing` is expected to fail.
