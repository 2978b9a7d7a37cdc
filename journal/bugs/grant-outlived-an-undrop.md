# A grant outlived a drop and an undrop for half a second

**Found by** an independent test of grants and lent keys, run by a model.

**Showed.** A load just after both got the latest version and keys that write, with no grant left.

**Cause.** A drop revokes grants, and does not wait out the catalogs' leases.

**Fix.** The undrop waits instead, since drops are far more common.

**Test.** `a_creators_grant_undoes_no_revocation_and_minds_no_other`.

**Cost.** An undrop takes 550 ms longer in a lake that has had grants.
