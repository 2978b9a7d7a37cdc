# A full dry run counted expiring files again as orphans

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** `vacuum --full --dry-run` reported orphans and bytes that the real run did not delete.

**Cause.** A real run deletes expired files before it lists the rest. A dry run still found them in that listing.

**Fix.** A dry run remembers the keys that it has counted, and passes over them in later listings.

**Test.** `test_a_full_dry_run_takes_no_expiring_file_for_an_orphan`.

**Cost.** A dry run keeps a hash of eight bytes for each object that it counts in a table.
