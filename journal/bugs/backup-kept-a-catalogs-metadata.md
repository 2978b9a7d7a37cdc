# Erased values stayed in a backup that a catalog had served

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** Manifests under `iceberg/` still had the values 120 days after their erasure.

**Cause.** A copier's cleaning left out the catalog's cache.

**Fix.** It sweeps that as a cleaner does.

**Test.** `what_a_catalog_has_written_in_a_backup_goes_as_it_does_in_the_lake`.

**Cost.** One listing for each table that is cleaned.
