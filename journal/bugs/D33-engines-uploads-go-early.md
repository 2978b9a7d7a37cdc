# An engine's files were deleted within their grace

**Showed.** An upload that a slow store had dated went after seconds. The manifests of an open transaction went after two days, though the grace was a week.

**Cause.** An upload's only date was the store's, and manifests lay in the catalog's cache.

**Fix.** Engines write both to a folder that is named for their load, and cleanup goes by the later of that time and the store's. The cache stays for the grace, if the retention is as long, and a commit no longer needs it.
A snapshot's grace runs from the later of its own time and its load's.
Both dates can be early, if the store is behind and the load long past. So a full sweep also notes when it first sees each file, and leaves it for the grace from then on (`crates/cleanup/src/uploads.rs`).
That ends once both dates are four days beyond the grace, so that the bound on erasure holds. A load cannot be used for so long, unless the retention is longer still, and a bucket refuses requests at a fifteen minutes' difference.

**Test.** `an_engines_upload_is_no_older_than_the_load_that_named_its_folder`, `the_cache_that_an_engines_write_rests_on_stays_for_its_grace`, `test_a_write_needs_nothing_of_the_cache`, `test_a_snapshot_from_a_slow_clock_has_its_grace`,
`test_a_misdated_upload_has_its_grace_though_its_load_is_long_past`, `an_engines_upload_has_its_grace_from_when_it_is_first_seen_unless_it_is_days_too_old`.

**Cost.** Engines' manifests stay until a full sweep, or until a second one if the retention is under four days. A full sweep makes one more get, and a put if engines have written.
